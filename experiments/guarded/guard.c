/* Write-protects an array, and moves its generation at the first write, before letting that through. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdint.h>
#include <sys/mman.h>

static char *start;
static size_t size;
static struct sigaction earlier;
int64_t generation;

static void tripped(int number, siginfo_t *info, void *context) {
    if ((size_t)((char *)info->si_addr - start) >= size) {
        sigaction(SIGSEGV, &earlier, 0); /* the fault recurs, and goes to whoever had it before */
        return;
    }
    __atomic_add_fetch(&generation, 1, __ATOMIC_SEQ_CST);
    mprotect(start, size, PROT_READ | PROT_WRITE);
}

void adopt(char *address, size_t bytes) {
    start = address, size = bytes;
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = tripped, .sa_flags = SA_SIGINFO}, &earlier);
}

void arm(void) { mprotect(start, size, PROT_READ); }

void disarm(void) { mprotect(start, size, PROT_READ | PROT_WRITE); }
