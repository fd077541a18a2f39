/* It checks no call, and makes the mistake that its argument names. */
#include <livesteer.h>
#include <stdio.h>
#include <string.h>

#define IF(name) if (!strcmp(words[1], name))

static double u[4];

static int64_t misspelt(void *data) { return livesteer_bind("plate", "v", LIVESTEER_FLOAT64, u, 4); }

int main(int count, char **words) {
    char text[8];
    int32_t whole;
    float real;
    IF("checkpoint") livesteer_attach(NULL, "damaged", 7, NULL);
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("plate", 2, (double[]){0, 0, 1, 1}, (int[]){2, 2}, 1, NULL, 0, "u = 'm'", NULL);
    livesteer_set_layout("plate", 1, 2, (int[]){0}, (int[]){0, 0}, (int[]){2, 2});
    livesteer_parameters("job", "text = {default = 'a', max_bytes = 8}, whole = {type = 'int64', default = 1}, real = 1", 0, NULL, NULL);
    IF("pointer") livesteer_bind("plate", "u", LIVESTEER_FLOAT64, u, 4);
    IF("binder") livesteer_binder("plate", misspelt, NULL);
    IF("text") livesteer_get_text("job", "text", text, sizeof text);
    IF("whole") livesteer_get_int32("job", "whole", &whole);
    IF("real") livesteer_get_float("job", "real", &real);
    IF("given") livesteer_given("job", "absent");
    IF("endless text") livesteer_parameters("more", "name = {type = 'str'}", 0, NULL, NULL);
    IF("endless array") livesteer_parameters("more", "list = {type = 'array'}", 0, NULL, NULL);
    IF("endless point") livesteer_parameters("more", "at = {type = 'point'}", 0, NULL, NULL);
    IF("large default") livesteer_parameters("more", "seed = {type = 'int', default = 5000000000}", 0, NULL, NULL);
    puts("went on");
}
