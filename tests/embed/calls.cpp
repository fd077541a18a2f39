// Every kind of binding, argument and mistake, from C++ with no MPI. It checks itself, and then runs until told to stop.
#define LIVESTEER_CHECK_ERRORS
#include <livesteer.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cfenv>
#include <clocale>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <numeric>
#include <thread>
#include <vector>

#define MUST(truth) ((truth) ? (void)0 : (printf("line %d: %s\n", __LINE__, livesteer_error()), exit(1)))
#define OK(call) MUST((call) == LIVESTEER_OK)
#define MISUSE(call, words) MUST((call) == LIVESTEER_MISUSE && strstr(livesteer_error(), words))

static const int TRAPS = FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW;
static const double SQUARE[] = {0, 0, 4, 2}, CUBE[] = {0, 0, 0, 4, 2, 2};
static const int CELLS[] = {4, 2, 2}, LEVEL[] = {0, 0}, LO[] = {0, 0, 1, 0}, HI[] = {1, 2, 4, 2}, ORIGIN[] = {0, 0, 0};
static int reactions;
static std::vector<double> eight(8);
static int32_t flipped[2][2][4];
static void *age, *moving;

static int64_t bind_fields(void *) {
    const int64_t shape[] = {2, 2, 4}, strides[] = {-32, 16, 4};
    MUST(fegetexcept() == TRAPS);
    OK(livesteer_bind("flat", "block", LIVESTEER_FLOAT64, eight.data(), 8));
    OK(livesteer_bind_strided("cube", "flipped", LIVESTEER_ALL, LIVESTEER_INT32, flipped[1], 3, shape, strides));
    OK(livesteer_bind("cube", "age", LIVESTEER_FLOAT64, age, 16));
    OK(livesteer_bind("floats", "track", LIVESTEER_FLOAT64, eight.data(), 8));
    OK(livesteer_bind("moving", "age", LIVESTEER_FLOAT64, moving, 8));
    return 0;
}

#define BINDER(...) [](void *) -> int64_t { return __VA_ARGS__; }

static bool floats_are_ours() { return fegetexcept() == TRAPS && fegetround() == FE_UPWARD; }

static int64_t note(void *data) {
    char text[16];
    int64_t whole;
    double numbers[4];
    size_t count;
    MUST(floats_are_ours());
    if (int failure = livesteer_get_text(LIVESTEER_ARGUMENTS, "text", text, sizeof text)) return failure;
    OK(livesteer_get_int(LIVESTEER_ARGUMENTS, "whole", &whole));
    OK(livesteer_get_array(LIVESTEER_ARGUMENTS, "numbers", numbers, 4, &count));
    MISUSE(livesteer_get_array(LIVESTEER_ARGUMENTS, "numbers", numbers, 1, &count), "room for 1");
    MISUSE(livesteer_get(LIVESTEER_ARGUMENTS, "extra", numbers), "left out");
    MUST(!strcmp(text, "æ 'x'") && whole == (1LL << 60) + 1 && count == 3 && numbers[2] == 3);
    MUST(!livesteer_given(LIVESTEER_ARGUMENTS, "extra"));
    return *static_cast<int *>(data);
}

// The shim remembers numbers, and must forget them whenever they may have changed.
static void remembered_numbers() {
    double real;
    int64_t whole;
    OK(livesteer_parameters("brief", "n = {default = 2, type = 'int'}", 0, nullptr, nullptr));
    for (int n = 3; n < 5; n++) {
        OK(livesteer_set("brief", "n", n));
        for (int again = 0; again < 2; again++) {
            OK(livesteer_get("brief", "n", &real));
            OK(livesteer_get_int("brief", "n", &whole));
            MUST(real == n && whole == n);
        }
    }
    MISUSE(livesteer_get("brief", "n", nullptr), "null pointer");
    MISUSE(livesteer_get("physics", "n", &real), "no parameter");
    OK(livesteer_delete("brief"));
    MISUSE(livesteer_get("brief", "n", &real), "no parameters object");
    MISUSE(livesteer_agree(nullptr), "null pointer");
}

static void mistakes() {
    double value;
    MISUSE(livesteer_attach(nullptr, nullptr, 0, nullptr), "attached already");
    MISUSE(livesteer_mesh("bad", 4, CUBE, CELLS, 1, nullptr, 0, "a = 'm'", nullptr), "2 or 3");
    MISUSE(livesteer_mesh("bad", 2, nullptr, CELLS, 1, nullptr, 0, "a = 'm'", nullptr), "null pointer");
    MISUSE(livesteer_mesh("bad", 2, SQUARE, CELLS, 1, nullptr, 0, "a: m", nullptr), "cannot read 'a: m'");
    MISUSE(livesteer_mesh("bad", 2, SQUARE, CELLS, 1, nullptr, 0, "a = {units = 'm'}", nullptr), "'units'");
    MISUSE(livesteer_mesh("bad", 2, SQUARE, CELLS, 1, nullptr, 0, "a = 'm'", "nestd = true"), "nestd");
    MISUSE(livesteer_mesh(nullptr, 2, SQUARE, CELLS, 1, nullptr, 0, "a = 'm'", nullptr), "name");
    MISUSE(livesteer_bind("flta", "block", LIVESTEER_FLOAT64, eight.data(), 8), "the objects are flat");
    MISUSE(livesteer_bind("flat", "block", LIVESTEER_FLOAT64, eight.data(), 8), "give that to livesteer_binder");
    MISUSE(livesteer_bind("flat", "blok", LIVESTEER_FLOAT64, eight.data(), 8), "it has block");
    MISUSE(livesteer_binder("flat", nullptr, nullptr), "null pointer");
    MISUSE(livesteer_binder("flat", BINDER(livesteer_bind("flat", "block", LIVESTEER_FLOAT64, eight.data(), 7)), nullptr), "needs 8");
    MISUSE(livesteer_binder("flat", BINDER(livesteer_bind("flat", "block", LIVESTEER_FLOAT32, eight.data(), 8)), nullptr), "float32");
    MISUSE(livesteer_binder("flat", BINDER(livesteer_bind("flat", "block", LIVESTEER_FLOAT64, nullptr, 8)), nullptr), "null pointer");
    MISUSE(livesteer_binder("flat", BINDER(livesteer_bind_patches("flat", "block", LIVESTEER_FLOAT64, nullptr)), nullptr), "null pointer");
    MISUSE(livesteer_binder("flat", BINDER(livesteer_bind("flat", "blok", LIVESTEER_FLOAT64, eight.data(), 8)), nullptr), "not bound by");
    MISUSE(livesteer_binder("flat", BINDER(livesteer_fail("not now")), nullptr), "not now");
    OK(livesteer_binder("flat", bind_fields, nullptr));
    MISUSE(livesteer_set_bounds("flat", "block", 3, eight.data(), nullptr), "2 patches");
    MISUSE(livesteer_get(LIVESTEER_ARGUMENTS, "text", &value), "inside its handler");
    MISUSE(livesteer_set("physics", "order", 1.5), "type int");
    MISUSE(livesteer_release(eight.data()), "livesteer_allocate");
    MISUSE(livesteer_publish(5, 0), "must follow apply");
}

/* Moves the fields to new memory, with a new layout or without. Whatever touches the old memory then crashes. */
static void move(int64_t step) {
    auto fresh = static_cast<double *>(mmap(nullptr, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    std::fill_n(fresh, 16, step);
    if (step % 2) OK(livesteer_set_layout("moving", 1, 2, LEVEL, ORIGIN, CELLS));
    if (moving) MUST(!mprotect(moving, 4096, PROT_NONE));
    void *patches[] = {fresh + 8};
    moving = fresh;
    OK(livesteer_bind_patches("moving", "still", LIVESTEER_FLOAT64, patches));
}

int main() {
    feenableexcept(TRAPS);
    fesetround(FE_UPWARD);
    feclearexcept(FE_ALL_EXCEPT);
    MISUSE(livesteer_apply(1, 0), "livesteer_attach first");
    MISUSE(livesteer_attach(nullptr, "junk", 4, nullptr), "checkpoint");
    OK(livesteer_attach(nullptr, nullptr, 0, nullptr));
    MUST(floats_are_ours() && !fetestexcept(FE_ALL_EXCEPT));
    MUST(signal(SIGINT, SIG_DFL) == SIG_DFL && !strcmp(setlocale(LC_ALL, nullptr), "C"));

    std::iota(eight.begin(), eight.end(), 0);
    std::iota(**flipped, **flipped + 16, 0);
    const int64_t ids[] = {7, 9};
    OK(livesteer_mesh("flat", 2, SQUARE, CELLS, 1, nullptr, 0, "block = {unit = 'm', writable = true}", nullptr));
    OK(livesteer_set_layout("flat", 2, 2, LEVEL, LO, HI));
    OK(livesteer_mesh("cube", 3, CUBE, CELLS, 1, nullptr, 0, "flipped = {dtype = 'int32'}, age = 'steps'", nullptr));
    OK(livesteer_binder("cube", bind_fields, nullptr));
    OK(livesteer_set_layout("cube", 1, 3, LEVEL, ORIGIN, CELLS));
    OK(livesteer_mesh("none", 2, SQUARE, CELLS, 1, nullptr, 0, "a = 'm'", nullptr));
    OK(livesteer_mesh("moving", 2, SQUARE, CELLS, 1, nullptr, 0, "age = 'steps', still = {static = true}", nullptr));
    OK(livesteer_binder("moving", bind_fields, nullptr));
    OK(livesteer_points("floats", 2, SQUARE, "track = 'm'", nullptr));
    OK(livesteer_set_rows("floats", 2, 2, ids, eight.data(), nullptr));
    OK(livesteer_binder("floats", bind_fields, nullptr));
    OK(livesteer_parameters("physics", "order = {default = 2, type = 'int'}, g = 10, reactions = 0, stop = false", 0,
                            nullptr, nullptr));
    int pieces = 42;
    OK(livesteer_command("flat", "note",
                         "text = {type = 'str', max_bytes = 15}, whole = {type = 'int64'}, "
                         "numbers = {type = 'array', max_items = 4}, "
                         "extra = {type = 'float', nullable = true}",
                         "effects = ['noted']", note, nullptr, &pieces));
    OK(livesteer_react("noted", [](void *) -> int64_t { return livesteer_set("physics", "reactions", ++reactions); },
                       nullptr));
    mistakes();
    remembered_numbers();

    for (int64_t step = 1, stop = 0, last = 0; !last; step++) {
        last = stop;
        if (step % 7 == 1) {
            if (age) OK(livesteer_release(age));
            OK(livesteer_allocate(LIVESTEER_FLOAT64, 16, &age));
        }
        OK(livesteer_writing(age));
        std::fill_n(static_cast<double *>(age), 16, step);
        move(step);
        double dt = 1;
        std::thread([&] { OK(livesteer_agree(&dt)); }).join();
        OK((last ? livesteer_apply_last : livesteer_apply)(step, step * dt));
        OK(livesteer_publish(step, step * dt));
        OK(livesteer_get_int("physics", "stop", &stop));
        double counted;
        OK(livesteer_get("physics", "reactions", &counted));
        MUST(dt == 1 && counted == reactions && (!stop || last || livesteer_caused("applied")));
        usleep(3000);
    }
    OK(livesteer_close());
    MUST(floats_are_ours());
}
