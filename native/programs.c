/* Runs the programs that livesteer/model/programs.py describes.
 *
 * Each operation is one vector loop over a block of cells, whose slots all stay in the first cache. Operations are
 * IEEE's own and are never fused, so every width of vector gives the same bits.
 */
#if defined(__GNUC__) && !defined(__clang__)
#pragma GCC optimize("no-trapping-math") /* or a choice between two values would stay a branch */
#endif
#include "kernels.h"

#define BLOCK 128
#define SLOTS_MAX 2048

enum { COPY, NEGATE, ABS, SQRT, NOT, ADD, SUBTRACT, MULTIPLY, DIVIDE, POWER, HYPOT, NORM, MIN, MAX, LESS };
enum { AT_MOST = LESS + 1, EQUAL, UNEQUAL, AND, OR, ORDER_SIGNED, ORDER_UNSIGNED, WHERE };

/* The inputs' names stay in `data`. */
int program_open(Program *program, const char *data, size_t size, Scratch **scratch) {
    ProgramHead head = size < sizeof head ? (ProgramHead){0} : LOAD(ProgramHead, data);
    size_t first = head.inputs + head.numbers, slots = first + head.operations;
    size_t at = sizeof head + 8 * (slots - head.inputs);
    if (head.mark != PROGRAM_MARK || !head.inputs || !head.operations || slots > SLOTS_MAX || at > size)
        return malformed();
    *program = (Program){head};
    if (!(program->inputs = scratch_take(scratch, head.inputs, sizeof(Input))) ||
        !(program->operations = scratch_take(scratch, head.operations, sizeof(Operation))) ||
        !(program->slots = scratch_take(scratch, slots, sizeof(double *))) ||
        !(program->blocks = scratch_take(scratch, slots - head.inputs, BLOCK * sizeof(double))))
        return -1;
    for (Input *input = program->inputs; input < program->inputs + head.inputs; input++) {
        if (size - at < sizeof(InputHead)) return malformed();
        InputHead its = LOAD(InputHead, data + at);
        at += sizeof its;
        if (its.name_size > size - at || (its.kind != F8 && !is_wide(its.kind))) return malformed();
        *input = (Input){its.kind, data + at, its.name_size};
        at += its.name_size;
    }
    for (size_t slot = head.inputs; slot < slots; slot++) {
        const char *word = data + sizeof head + 8 * (slot - head.inputs);
        double *block = program->blocks + (slot - head.inputs) * BLOCK;
        program->slots[slot] = block;
        if (slot < first) {
            for (int cell = 0; cell < BLOCK; cell++) memcpy(block + cell, word, 8);
            continue;
        }
        Operation it = program->operations[slot - first] = LOAD(Operation, word);
        if (it.op > WHERE || it.a >= slot || it.b >= slot || it.c >= slot) return malformed();
    }
    return 0;
}

/* Borges's correction of the plain formula, which is how glibc rounds its own. It needs squares that are normal. */
INLINE double near_hypot(double a, double b) {
    double x = fabs(a) < fabs(b) ? fabs(b) : fabs(a), y = fabs(a) < fabs(b) ? fabs(a) : fabs(b);
    double h = sqrt(x * x + y * y), dx = h - x, dy = h - y;
    double steep = x * (2 * dy - x) + (dy - 2 * (x - y)) * dy;
    double shallow = 2 * dx * (x - 2 * y) + ((4 * dx - y) * y + dx * dx);
    double corrected = h - (h <= 2 * y ? steep : shallow) / (2 * h);
    return y <= x * 0x1p-54 ? x : corrected;
}

INLINE bool is_extreme(double h) { return (h != h) | (h > 0x1p400) | ((h < 0x1p-400) & (h != 0)); }

#define EACH(formula)                                                                                                  \
    for (int cell = 0; cell < count; cell++) {                                                                         \
        __attribute__((unused)) double a = as[cell], b = bs[cell], c = cs[cell];                                       \
        to[cell] = (formula);                                                                                          \
    }
#define TRUTH(holds) (isunordered(a, b) ? (double)NAN : (holds) ? 1.0 : 0.0)
#define ORDER(type) ((LOAD(type, as + cell) > LOAD(type, bs)) - (LOAD(type, as + cell) < LOAD(type, bs)))

INLINE void hypots(const double *as, const double *bs, const double *cs, int count, double *restrict to) {
    int64_t odd = 0;
    EACH(near_hypot(a, b));
    for (int cell = 0; cell < count; cell++) odd += is_extreme(to[cell]);
    if (odd) EACH(is_extreme(to[cell]) ? hypot(a, b) : to[cell]);
}

INLINE void operate(int op, const double *as, const double *bs, const double *cs, int count, double *restrict to) {
    switch (op) {
    case COPY: EACH(a) break;
    case NEGATE: EACH(-a) break;
    case ABS: EACH(fabs(a)) break;
    case SQRT: EACH(sqrt(a)) break;
    case NOT: EACH(TRUTH(a == 0)) break;
    case ADD: EACH(a + b) break;
    case SUBTRACT: EACH(a - b) break;
    case MULTIPLY: EACH(a * b) break;
    case DIVIDE: EACH(a / b) break;
    case POWER: EACH(pow(a, b)) break;
    case HYPOT: hypots(as, bs, cs, count, to); break;
    case NORM: EACH(sqrt(a * a + b * b)) break;
    case MIN: EACH(isunordered(a, b) ? a + b : a < b ? a : b) break;
    case MAX: EACH(isunordered(a, b) ? a + b : a > b ? a : b) break;
    case LESS: EACH(TRUTH(a < b)) break;
    case AT_MOST: EACH(TRUTH(a <= b)) break;
    case EQUAL: EACH(TRUTH(a == b)) break;
    case UNEQUAL: EACH(TRUTH(a != b)) break;
    case AND: EACH((a == 0) | (b == 0) ? 0.0 : TRUTH(true)) break;
    case OR: EACH(TRUTH((a != 0) | (b != 0))) break;
    case ORDER_SIGNED: EACH(ORDER(int64_t)) break;
    case ORDER_UNSIGNED: EACH(ORDER(uint64_t)) break;
    case WHERE: EACH(a != a ? a : a != 0 ? b : c) break;
    }
}

INLINE void run_block(const Program *program, size_t row, size_t first, int count, double *to) {
    const ProgramHead head = program->head;
    const double **slots = program->slots;
    for (int at = 0; at < head.inputs; at++) {
        const Input *input = &program->inputs[at];
        slots[at] = input->values + row * input->pitch + first;
        for (int cell = 0; input->ahead && cell < count; cell += 8)
            __builtin_prefetch((const char *)(slots[at] + cell) + input->ahead, 0, 2);
    }
    for (int at = 0; at < head.operations; at++) {
        Operation it = program->operations[at];
        double *result = at + 1 < head.operations ? program->blocks + (head.numbers + at) * BLOCK : to;
        operate(it.op, slots[it.a], slots[it.b], slots[it.c], count, result);
    }
}

/* Reads rows of each input's `values`, and writes them end to end. */
FOR_EACH_CPU static void run(const Program *program, size_t rows, size_t width, double *to) {
    for (size_t row = 0; row < rows; row++, to += width)
        for (size_t first = 0; first < width; first += BLOCK)
            run_block(program, row, first, least(width - first, BLOCK), to + first);
}

void program_run(const Program *program, size_t count, double *to) { run(program, 1, count, to); }
void program_run_rows(const Program *program, size_t rows, size_t width, double *to) { run(program, rows, width, to); }

PyObject *py_evaluate(PyObject *module, PyObject *args) {
    const char *data;
    Py_ssize_t size;
    PyObject *arrays;
    Py_buffer out;
    if (!PyArg_ParseTuple(args, "y#Ow*", &data, &size, &arrays, &out)) return NULL;
    Scratch *scratch = NULL;
    Program program;
    Buffers inputs;
    if (!program_open(&program, data, size, &scratch) && !buffers_open(&inputs, arrays)) {
        bool fit = inputs.count == program.head.inputs && (uintptr_t)out.buf % 8 == 0;
        for (size_t at = 0; fit && at < inputs.count; at++) {
            program.inputs[at].values = (const double *)inputs.spans[at].data;
            fit = inputs.spans[at].size == (size_t)out.len && (!out.len || (uintptr_t)inputs.spans[at].data % 8 == 0);
        }
        PyThreadState *thread = PyEval_SaveThread();
        if (fit) run(&program, 1, out.len / 8, out.buf);
        PyEval_RestoreThread(thread);
        if (!fit) malformed();
        buffers_close(&inputs);
    }
    scratch_free(&scratch);
    PyBuffer_Release(&out);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
