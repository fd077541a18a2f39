/* livesteer._native: the array loops, and each step's ballot. src/livesteer/_native.pyi says what each function takes.
 */
#include "cells.h"

#include <fenv.h>

/* A solver may trap floating-point errors, round its own way or flush small numbers to zero. Kernels, and the Python
 * that they call, run with none of that, and the solver finds its settings and its flags as it left them. */
#define SHIELDED(name)                                                                                                 \
    static PyObject *shielded_##name(PyObject *module, PyObject *args) {                                               \
        fenv_t solvers;                                                                                                \
        fegetenv(&solvers);                                                                                            \
        fesetenv(FE_DFL_ENV);                                                                                          \
        PyObject *result = py_##name(module, args);                                                                    \
        fesetenv(&solvers);                                                                                            \
        return result;                                                                                                 \
    }

SHIELDED(answer)
SHIELDED(answer_staged)
SHIELDED(audit)
SHIELDED(block_places)
SHIELDED(condense)
SHIELDED(cover_points)
SHIELDED(cut)
SHIELDED(evaluate)
SHIELDED(fold)
SHIELDED(fold_stacks)
SHIELDED(join)
SHIELDED(match_points)
SHIELDED(merge_tiles)
SHIELDED(paint)
SHIELDED(route)
SHIELDED(sample)
SHIELDED(select)
SHIELDED(tally_points)
SHIELDED(trace)
SHIELDED(unround)
CELL_FUNCTIONS(SHIELDED)
#define LISTED(name) {#name, shielded_##name, METH_VARARGS},

/* Commands change the solver's state, so they keep its rounding. */
static PyObject *py_without_traps(PyObject *module, PyObject *args) {
    PyObject *function, *given;
    if (!PyArg_ParseTuple(args, "OO!", &function, &PyTuple_Type, &given)) return NULL;
    fenv_t solvers;
    feholdexcept(&solvers);
    PyObject *result = PyObject_Call(function, given, NULL);
    fesetenv(&solvers);
    return result;
}

static PyMethodDef functions[] = {
    {"answer", shielded_answer, METH_VARARGS},
    {"answer_staged", shielded_answer_staged, METH_VARARGS},
    {"arrive", (PyCFunction)(void (*)(void))py_arrive, METH_FASTCALL},
    {"block_places", shielded_block_places, METH_VARARGS},
    {"audit", shielded_audit, METH_VARARGS},
    {"check", py_check, METH_VARARGS},
    {"checksum", (PyCFunction)(void (*)(void))py_checksum, METH_FASTCALL},
    {"condense", shielded_condense, METH_O},
    {"core", py_core, METH_NOARGS},
    {"cover", py_cover, METH_O},
    {"cover_points", shielded_cover_points, METH_VARARGS},
    {"cut", shielded_cut, METH_VARARGS},
    {"resample_patches", py_resample_patches, METH_VARARGS},
    {"sweep", py_sweep, METH_VARARGS},
    {"digest", py_digest, METH_VARARGS},
    {"evaluate", shielded_evaluate, METH_VARARGS},
    {"extent", (PyCFunction)(void (*)(void))py_extent, METH_FASTCALL},
    {"fingerprint", py_fingerprint, METH_O},
    {"fold", shielded_fold, METH_VARARGS},
    {"fold_stacks", shielded_fold_stacks, METH_VARARGS},
    {"grid", py_grid, METH_VARARGS},
    {"guard_forks", py_guard_forks, METH_O},
    {"held_s", py_held_s, METH_NOARGS},
    {"join", shielded_join, METH_O},
    {"match_points", shielded_match_points, METH_VARARGS},
    {"merge_tiles", shielded_merge_tiles, METH_VARARGS},
    {"overlap", py_overlap, METH_O},
    {"paint", shielded_paint, METH_VARARGS},
    {"pack", py_pack, METH_VARARGS},
    {"views", py_views, METH_VARARGS},
    {"patches_fit", (PyCFunction)(void (*)(void))py_patches_fit, METH_FASTCALL},
    {"queued_s", py_queued_s, METH_NOARGS},
    {"rows", py_rows, METH_O},
    {"route", shielded_route, METH_VARARGS},
    {"route_cells", py_route_cells, METH_VARARGS},
    {"route_points", py_route_points, METH_VARARGS},
    {"sample", shielded_sample, METH_VARARGS},
    {"select", shielded_select, METH_VARARGS},
    {"set_timer", (PyCFunction)(void (*)(void))py_set_timer, METH_FASTCALL},
    {"spans", py_spans, METH_O},
    {"split", py_split, METH_VARARGS},
    {"stage", py_stage, METH_VARARGS},
    {"staged", py_staged, METH_VARARGS},
    {"stream", py_stream, METH_VARARGS},
    {"stream_owned", py_stream_owned, METH_VARARGS},
    {"table", py_table, METH_VARARGS},
    {"take_sigterm", py_take_sigterm, METH_NOARGS},
    {"hold_sigterm", py_hold_sigterm, METH_NOARGS},
    {"sigterm_will_kill", py_sigterm_will_kill, METH_NOARGS},
    {"release_sigterm", py_release_sigterm, METH_NOARGS},
    {"tally_points", shielded_tally_points, METH_VARARGS},
    {"trace", shielded_trace, METH_VARARGS},
    {"uncover", py_uncover, METH_VARARGS},
    {"unround", shielded_unround, METH_VARARGS},
    {"watch_sigterm", py_watch_sigterm, METH_NOARGS},
    {"without_traps", py_without_traps, METH_VARARGS},
    CELL_FUNCTIONS(LISTED){NULL},
};

static PyModuleDef_Slot slots[] = {
    {Py_mod_exec, add_ballot_types}, {Py_mod_exec, add_fast_path_type}, {Py_mod_exec, add_pool_types}, {0}};
static struct PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "livesteer._native", "The hot spots.", 0, functions, slots};

PyMODINIT_FUNC PyInit__native(void) { return PyModuleDef_Init(&definition); }
