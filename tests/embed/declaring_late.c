/* Declares parameters in its first boundary. The compiler is given a FOLDER, and whether it READS them there. */
#include "plate.h"

int main(int count, char **words) { /* the last step, and options */
    static char state[1 << 20];
    struct { int step; double sum; } now = {0, 0};
    size_t bytes = 0;
    double gain = 0;
    FILE *file = *words[2] ? NULL : fopen(FOLDER "/saved", "rb");
    if (file && fread(&now, sizeof now, 1, file)) bytes = fread(state, 1, sizeof state, file);
    livesteer_attach(NULL, bytes ? state : NULL, bytes, words[2]);
    if (now.step) livesteer_parameters("pump", "gain = 1", 0, NULL, NULL);
    while (now.step < atoi(words[1])) {
        if (now.step) livesteer_get("pump", "gain", &gain);
        now.sum += gain, now.step++;
        bool last = now.step == atoi(words[1]);
        while (last && access(FOLDER "/go", F_OK)) usleep(10000);
        if (last) livesteer_apply_last(now.step, now.step);
        else livesteer_apply(now.step, now.step);
        if (now.step == 1) livesteer_parameters("pump", "gain = 1", 0, NULL, NULL);
        if (now.step == 1 && READS) livesteer_get("pump", "gain", &gain);
        livesteer_publish(now.step, now.step);
    }
    livesteer_close();
    printf("sum %g\n", now.sum);
    const void *saved;
    livesteer_checkpoint(&saved, &bytes);
    file = fopen(FOLDER "/saved", "wb");
    fwrite(&now, sizeof now, 1, file), fwrite(saved, 1, bytes, file), fclose(file);
}
