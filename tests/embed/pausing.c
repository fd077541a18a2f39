/* It ends cleanly at SIGTERM. Its second handler comes after the first step, and calls the one before it. */
#include <livesteer.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile sig_atomic_t firsts, seconds;
static struct sigaction before;

static void first(int number) { firsts++; }

static void second(int number, siginfo_t *info, void *context) {
    seconds++;
    before.sa_flags & SA_SIGINFO ? before.sa_sigaction(number, info, context) : before.sa_handler(number);
}

int main(void) {
    signal(SIGTERM, first);
    if (livesteer_attach(NULL, NULL, 0, NULL)) return 2;
    if (livesteer_parameters("knobs", "gain = {default = 1}", 0, NULL, NULL)) return 3;
    long step = 0;
    while (!firsts) {
        usleep(5000);
        step++;
        if (livesteer_apply(step, step) || livesteer_publish(step, step)) return 4;
        if (step == 1) sigaction(SIGTERM, &(struct sigaction){.sa_sigaction = second, .sa_flags = SA_SIGINFO}, &before);
    }
    printf("{\"steps\": %ld, \"handled\": [%d, %d]}\n", step, firsts, seconds);
    return livesteer_close();
}
