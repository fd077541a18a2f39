/* It writes a checkpoint whenever a client asks for one, and another after closing. A branch starts from its copy. */
#include <livesteer.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int save(const char *path) {
    const void *bytes;
    size_t count;
    FILE *file = fopen(path, "wb");
    if (!file || livesteer_checkpoint_together(&bytes, &count) || !fwrite(bytes, count, 1, file) || fclose(file)) return 1;
    return livesteer_saved(path);
}

int main(int count, char **words) {
    static char bytes[1 << 16];
    const char *copy = getenv("LIVESTEER_CHECKPOINT");
    size_t size = copy ? fread(bytes, 1, sizeof bytes, fopen(copy, "rb")) : 0;
    int64_t step;
    if (count < 2 || chdir(words[1]) || livesteer_attach(NULL, copy ? bytes : NULL, size, NULL)) return 2;
    if (livesteer_parameters("knobs", "gain = {default = 1}", 0, NULL, NULL) || livesteer_progress(&step, NULL)) return 3;
    while (step++, access("stop", F_OK)) {
        usleep(10000);
        if (livesteer_apply(step, step) || livesteer_publish(step, step)) return 4;
        if (livesteer_caused("checkpoint") && save("asked")) return 5;
    }
    return livesteer_close() || save("closed");
}
