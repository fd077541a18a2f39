/* Starts Python inside the solver, and passes each call to the method of that name in bridge.py.
 *
 * Pointers cross as integers, and the bridge reads and writes through them. With cold caches a crossing takes about 5 us,
 * so what a solver asks at every step is answered here until a command has run: parameters' numbers, and effects.
 * `livesteer config` compiles this file, with the paths of its own interpreter and package.
 * A run that nobody steers is served by unsteered.c, and starts no Python.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <dlfcn.h>
#include <fenv.h>
#include <locale.h>
#include <setjmp.h>
#include <stdarg.h>
#include <time.h>

#define LIVESTEER_CHECK_ERRORS
#include "livesteer.h"

#define INTERFACE 4 /* as in start.py */
#define CURE "; every node needs the environment that the program was built with, so restore it or build again"
#define AT(pointer) ((unsigned long long)(uintptr_t)(pointer))
#define SIZE(count) ((unsigned long long)(count))

/* Python's function or variable of this name. The program isn't linked with libpython, so that it starts without. */
#define PY(name) PY_FOUND(name)
#define PY_FOUND(name) (*({ static __typeof__(name) *at; at ? at : (at = (__typeof__(at))dlsym(libpython, #name)); }))

static void *libpython;
static PyObject *bridge;
static char message[2048];
static fenv_t *solver_floats; /* as the solver had them at the innermost call */
static double returned;       /* the last method's result, if that was a float */
static fenv_t *proposing_floats; /* of the call that is asking for a proposal, which the library does not time */
static double spent_s;        /* in the binding, apart from the methods that charge their own time */
static bool is_open;          /* a run is attached, and not closed */
static bool has_requests;     /* some may be waiting */
static bool has_effects;      /* the last `apply` returned some */

enum { METHODS = 64, NUMBERS_MAX = 64, NAME_BYTES = 48 };
static struct { const char *name; PyObject *bound; } methods[METHODS];
static struct { char owner[NAME_BYTES], name[NAME_BYTES], bytes[8]; const char *method; } numbers[NUMBERS_MAX];
static int numbers_known;

static __thread jmp_buf *innermost_callback; /* where an unchecked failure goes, or NULL outside callbacks */
static __thread livesteer_unwinder *running_under; /* the innermost callback runs under this one, if any */
static livesteer_unwinder *unwinders;

/* One call that binds, as arrays.py reads it. */
enum { BLOCK, POINTERS, POINTER, STRIDED, AXES_MAX = 4 };
struct row { int64_t form, type, patch, address, size, shape[AXES_MAX], strides[AXES_MAX]; };

/* While a binder runs: the field that is wanted, and the calls that have bound it. */
static struct asking { const char *object, *field; size_t patches, count, room; struct row *rows; bool is_full; } *asking;

#include "unsteered.c"

static double clock_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + 1e-9 * (double)now.tv_nsec;
}

const char *livesteer_error(void) { return message; }

int livesteer_fail(const char *why) {
    if (why != message) snprintf(message, sizeof message, "%s", why ? why : "");
    return LIVESTEER_FAILED;
}

void livesteer_add_unwinder(livesteer_unwinder *unwinder) { unwinder->next = unwinders, unwinders = unwinder; }

void livesteer_remove_unwinder(livesteer_unwinder *unwinder) {
    livesteer_unwinder **link = &unwinders;
    while (*link && *link != unwinder) link = &(*link)->next;
    if (*link) *link = unwinder->next;
}

void livesteer_leave_callback(void) {
    livesteer_unwinder *unwinder = running_under;
    running_under = NULL; /* An exception is tried only once, and the callback has failed even if it swallows it. */
    if (unwinder) unwinder->leave();
    if (innermost_callback) longjmp(*innermost_callback, 1);
}

int livesteer_must(int code, const char *file, int line) {
    if (!code) return code;
    livesteer_leave_callback();
    if (file) fprintf(stderr, "%s:%d: ", file, line);
    fprintf(stderr, "livesteer: %s\n", message);
    exit(EXIT_FAILURE);
}

/* Only the solver's own frames lie between here and the jump, since the call that failed has returned. */
static int64_t call_back(livesteer_callback function, void *data) {
    fenv_t *floats = solver_floats;
    jmp_buf here, *outer = innermost_callback;
    livesteer_unwinder *outer_unwinder = running_under, *unwinder = unwinders;
    volatile int64_t result = LIVESTEER_FAILED;
    message[0] = 0;
    if (floats) fesetenv(floats);
    innermost_callback = &here, running_under = unwinder;
    if (!setjmp(here)) result = unwinder ? unwinder->run(function, data) : function(data);
    if (running_under != unwinder) result = LIVESTEER_FAILED;
    innermost_callback = outer, running_under = outer_unwinder;
    if (floats) fegetenv(floats), fesetenv(FE_DFL_ENV);
    return result;
}

/* ask(binder, data, object, field, patches) gives the bytes of that field's rows, or the text of the binder's failure. */
static PyObject *ask(PyObject *module, PyObject *args) {
    unsigned long long binder, data;
    Py_ssize_t patches;
    struct asking own = {0}, *outer = asking;
    if (!PY(PyArg_ParseTuple)(args, "KKssn", &binder, &data, &own.object, &own.field, &patches)) return NULL;
    own.patches = (size_t)patches;
    asking = &own;
    int64_t result = call_back((livesteer_callback)(uintptr_t)binder, (void *)(uintptr_t)data);
    asking = outer;
    const char *why = own.is_full ? "there is no memory for its patches" : result >= 0 ? NULL : *message ? message : "no cause given";
    PyObject *answer = why ? PY(PyUnicode_DecodeUTF8)(why, (Py_ssize_t)strlen(why), "replace")
                           : PY(PyBytes_FromStringAndSize)((char *)own.rows, (Py_ssize_t)(own.count * sizeof *own.rows));
    free(own.rows);
    return answer;
}

/* The solver's function fills `trial`, a copy of `values`. Those may be its own dt, from which it works out the next. */
static struct proposal { livesteer_proposer function; void *data; const double *values; double *trial; size_t count, room; bool has_run; } proposal;

static int64_t run_proposal(void *unused) {
    size_t bytes = proposal.count * sizeof *proposal.trial;
    if (proposal.room < proposal.count) proposal.trial = kept(realloc(proposal.trial, bytes)), proposal.room = proposal.count;
    if ((proposal.has_run = bytes > 0)) memcpy(proposal.trial, proposal.values, bytes);
    return proposal.function(proposal.data, proposal.trial);
}

/* propose() runs the function that livesteer_end_step was given, and gives its value, or a list unless there is one. */
static PyObject *propose(PyObject *module, PyObject *unused) {
    proposing_floats = solver_floats;
    int64_t code = call_back(run_proposal, NULL);
    proposing_floats = NULL;
    if (code < 0) return PY(PyErr_Format)(PY(PyExc_RuntimeError), "the proposal failed: %s", message);
    if (proposal.count == 1) return PY(PyFloat_FromDouble)(*proposal.trial);
    PyObject *list = PY(PyList_New)((Py_ssize_t)proposal.count);
    for (size_t at = 0; list && at < proposal.count; at++) PY(PyList_SetItem)(list, at, PY(PyFloat_FromDouble)(proposal.trial[at]));
    return list;
}

/* reduce(function, data, values) calls one of a communicator's reductions, and gives its code. ctypes takes far longer. */
static PyObject *reduce(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 3) return PY(PyErr_Format)(PY(PyExc_TypeError), "reduce takes three arguments");
    int (*function)(void *, double *, int) = (int (*)(void *, double *, int))(uintptr_t)PY(PyLong_AsVoidPtr)(args[0]);
    void *data = PY(PyLong_AsVoidPtr)(args[1]);
    Py_buffer values;
    if (PY(PyErr_Occurred)() || PY(PyObject_GetBuffer)(args[2], &values, PyBUF_WRITABLE)) return NULL;
    PyThreadState *thread = PY(PyEval_SaveThread)();
    int code = function(data, values.buf, (int)(values.len / sizeof(double)));
    PY(PyEval_RestoreThread)(thread);
    PY(PyBuffer_Release)(&values);
    return PY(PyLong_FromLong)(code);
}

/* Turns Python's exception into a code and a message. */
static int take_exception(void) {
    PyObject *type, *error, *traceback;
    PY(PyErr_Fetch)(&type, &error, &traceback);
    PY(PyErr_NormalizeException)(&type, &error, &traceback);
    PyObject *said = bridge ? PY(PyObject_CallMethod)(bridge, "explain", "O", error)
                            : PY(Py_BuildValue)("iN", LIVESTEER_FAILED,
                                            PY(PyUnicode_FromFormat)("%s can't load livesteer: %R" CURE, LIVESTEER_PYTHON, error));
    int code = LIVESTEER_FAILED;
    const char *text = "the cause could not be put into words";
    if (!said || !PY(PyArg_ParseTuple)(said, "is", &code, &text)) PY(PyErr_Clear)();
    livesteer_fail(text);
    PY(Py_DecRef)(said);
    PY(Py_DecRef)(type);
    PY(Py_DecRef)(error);
    PY(Py_DecRef)(traceback);
    return code;
}

/* The solver's locale, standard streams and signal handlers stay as they are. PYTHONHOME and PYTHONPATH may be meant
 * for another Python, so the library and packages that the program was built with come first, and PYTHONPATH last. */
static int start_python(void) {
    PyPreConfig early;
    PY(PyPreConfig_InitPythonConfig)(&early);
    early.configure_locale = early.parse_argv = 0;
    early.utf8_mode = 1;
    PyStatus status = PY(Py_PreInitialize)(&early);
    PyConfig config;
    PY(PyConfig_InitPythonConfig)(&config);
    config.install_signal_handlers = config.configure_c_stdio = config.parse_argv = 0;
    if (!PY(PyStatus_Exception)(status)) status = PY(PyConfig_SetBytesString)(&config, &config.program_name, LIVESTEER_PYTHON);
    if (!PY(PyStatus_Exception)(status)) status = PY(PyConfig_SetBytesString)(&config, &config.home, LIVESTEER_HOME);
    if (!PY(PyStatus_Exception)(status)) status = PY(PyConfig_SetBytesString)(&config, &config.pythonpath_env, LIVESTEER_PATH);
    if (!PY(PyStatus_Exception)(status)) status = PY(Py_InitializeFromConfig)(&config);
    PY(PyConfig_Clear)(&config);
    if (PY(PyStatus_Exception)(status)) {
        snprintf(message, sizeof message, "%s could not start: %s" CURE, LIVESTEER_PYTHON, status.err_msg);
        return LIVESTEER_FAILED;
    }
    PY(PyRun_SimpleStringFlags)("import os, sys; sys.path += map(os.path.abspath, filter(None, os.getenv('PYTHONPATH', '').split(':')))", NULL);
    PY(PyEval_SaveThread)();
    return LIVESTEER_OK;
}

static int load_bridge(void) {
    static int python_failed;
    /* The solver may hold a Python already. Otherwise extension modules must see this one, even if the solver is a plugin. */
    bool is_held = dlsym(libpython = dlopen(NULL, RTLD_NOW), "Py_IsInitialized");
    if (!is_held && !(libpython = dlopen(LIVESTEER_LIBPYTHON, RTLD_NOW | RTLD_GLOBAL))) {
        snprintf(message, sizeof message, "%s could not start: %s" CURE, LIVESTEER_PYTHON, dlerror());
        return LIVESTEER_FAILED;
    }
    bool is_ours = !PY(Py_IsInitialized)();
    if (python_failed) return livesteer_fail("Python could not start");
    if (is_ours && (python_failed = start_python())) return python_failed;
    PyGILState_STATE lock = PY(PyGILState_Ensure)();
    PyObject *module = PY(PyImport_ImportModule)("livesteer.embed.start");
    static PyMethodDef reducing = {"reduce", (PyCFunction)(void (*)(void))reduce, METH_FASTCALL, NULL};
    static PyMethodDef binding = {"ask", ask, METH_VARARGS, NULL}, proposing = {"propose", propose, METH_NOARGS, NULL};
    if (module)
        bridge = PY(PyObject_CallMethod)(module, "start", "iiKKKNNN", INTERFACE, is_ours, AT(call_back), AT(message),
                                     AT(&spent_s), PY(PyCFunction_NewEx)(&reducing, NULL, NULL),
                                         PY(PyCFunction_NewEx)(&binding, NULL, NULL), PY(PyCFunction_NewEx)(&proposing, NULL, NULL));
    int code = bridge ? LIVESTEER_OK : take_exception();
    PY(Py_DecRef)(module);
    PY(PyGILState_Release)(lock);
    return code;
}

/* A borrowed reference. Names are string literals, so their addresses tell them apart. */
static PyObject *method_named(const char *name) {
    size_t at = (uintptr_t)name % METHODS;
    while (methods[at].name && methods[at].name != name) at = (at + 1) % METHODS;
    if (!methods[at].name && (methods[at].bound = PY(PyObject_GetAttrString)(bridge, name))) methods[at].name = name;
    return methods[at].bound;
}

/* Gives the method's result if that is true or false, and otherwise 0 or a failure's code. A collective method's own
 * time is left out of `spent_s`, since it has waits in it, and the library counts the rest. */
static int cross(bool collective, const char *name, const char *format, ...) {
    double started_s = clock_s(), method_s = 0;
    fenv_t floats, *outer = solver_floats;
    fegetenv(solver_floats = &floats);
    fesetenv(FE_DFL_ENV);
    int code = bridge ? LIVESTEER_OK : load_bridge();
    if (bridge) {
        PyGILState_STATE lock = PY(PyGILState_Ensure)();
        va_list list;
        va_start(list, format);
        PyObject *arguments = PY(Py_VaBuildValue)(format, list);
        va_end(list);
        PyObject *method = arguments ? method_named(name) : NULL;
        if (collective) method_s = clock_s();
        PyObject *result = method ? PY(PyObject_CallObject)(method, arguments) : NULL;
        if (collective) method_s = clock_s() - method_s;
        if (result && Py_TYPE(result) == &PY(PyFloat_Type)) returned = ((PyFloatObject *)result)->ob_fval;
        code = result ? result == (PyObject *)&PY(_Py_TrueStruct) : take_exception();
        PY(Py_DecRef)(result);
        PY(Py_DecRef)(arguments);
        PY(PyGILState_Release)(lock);
    }
    if (outer == proposing_floats || !outer) spent_s += clock_s() - started_s - method_s;
    solver_floats = outer;
    fesetenv(&floats);
    return code;
}

/* In a run that nobody steers, these do nothing. */
#define call(...) (unsteered.is_on ? LIVESTEER_OK : cross(false, __VA_ARGS__))
#define collective(...) (unsteered.is_on ? LIVESTEER_OK : cross(true, __VA_ARGS__))

/* Gives the bridge an unsteered object's present values, for a call that unsteered.c can't answer. */
static int share_values(const char *owner) {
    int known = 0, unknown = 0;
    for (struct value *it = own_values; it && owner; it = it->next)
        if (it->is_declared && !strcmp(it->owner, owner)) it->is_in_python ? known++ : unknown++;
    if (!unsteered.is_on || (known && !unknown)) return LIVESTEER_OK;
    char *saved = NULL;
    size_t bytes = save_values(owner ? owner : "", &saved);
    int code = cross(false, "restore", "(sy#)", owner, saved, (Py_ssize_t)bytes);
    free(saved);
    for (struct value *it = own_values; it && owner && !code; it = it->next) it->is_in_python |= !strcmp(it->owner, owner);
    return code;
}

/* A call about the values of `owner`, which reaches the bridge even if nobody steers. */
#define call_on(owner, ...) (share_values(owner) ?: cross(false, __VA_ARGS__))

static int misuse(const char *why) { return livesteer_fail(why), LIVESTEER_MISUSE; }

/* For a call after which a parameter may have another value or be gone, and a request may be waiting. */
static int forgetting(int code) {
    numbers_known = 0, has_requests = !unsteered.is_on;
    return code;
}

/* `value` has `bytes` bytes, 8 at most. Inside a callback, commands are still changing the values. */
static int get_number(const char *method, const char *owner, const char *name, void *value, size_t bytes) {
    if (solver_floats || !owner || !*owner || !name || !value) return call_on(owner, method, "(ssK)", owner, name, AT(value));
    for (int at = 0; at < numbers_known; at++)
        if (numbers[at].method == method && !strcmp(numbers[at].name, name) && !strcmp(numbers[at].owner, owner)) {
            memcpy(value, numbers[at].bytes, bytes);
            return LIVESTEER_OK;
        }
    int code = read_number(text_of(owner, name), method, value) ? 0 : call_on(owner, method, "(ssK)", owner, name, AT(value));
    if (!code && numbers_known < NUMBERS_MAX && strlen(owner) < NAME_BYTES && strlen(name) < NAME_BYTES) {
        strcpy(numbers[numbers_known].owner, owner);
        strcpy(numbers[numbers_known].name, name);
        memcpy(numbers[numbers_known].bytes, value, bytes);
        numbers[numbers_known++].method = method;
    }
    return code;
}

int livesteer_attach(const livesteer_comm *comm, const void *resume, size_t resume_bytes, const char *options) {
    return livesteer_attach_copying(comm, 0, NULL, resume, resume_bytes, options);
}

int livesteer_attach_copying(const livesteer_comm *comm, size_t data_bytes, livesteer_post post, const void *resume,
                             size_t resume_bytes, const char *options) {
    if (is_open) return misuse("this process is attached already; close that run first");
    if (comm && !(0 <= comm->rank && comm->rank < comm->size && comm->minimum && comm->broadcast))
        return misuse("a livesteer_comm needs a rank below its size, a minimum and a broadcast");
    const char *folder = getenv("LIVESTEER_DIR"), *check = getenv("LIVESTEER_CHECK");
    bool is_own = resume && is_saved_here(resume, resume_bytes);
    bool needs_python = (folder && *folder) || (check && *check && strcmp(check, "0")) || (options && *options) || (resume && !is_own);
    /* Every release begins with a minimum of one more than the number of ranks. A rank that needs no Python gives two more. */
    double ranks = comm ? comm->size : 1, least = ranks + 1 + !needs_python;
    unsteered.is_on = has_effects = false;
    delete_values(NULL);
    int code = comm ? checked(comm->minimum(comm->data, &least, 1)) : LIVESTEER_OK;
    if (!code && least == ranks + 2) code = begin_unsteered(comm, resume, resume ? resume_bytes : 0);
    else if (!code)
        code = collective("attach", "(Kdy#isKK)", AT(comm), least, (const char *)resume, (Py_ssize_t)resume_bytes, is_own,
                          options, SIZE(data_bytes), AT(post));
    is_open = !code;
    return forgetting(code);
}

/* For a method that says whether any command ran. */
static int noting_effects(int code) {
    has_effects = code == 1;
    return code ? forgetting(has_effects ? LIVESTEER_OK : code) : LIVESTEER_OK;
}

int livesteer_close(void) {
    is_open = false;
    return forgetting(noting_effects(collective("close", "()")));
}

static int checkpoint(const void **bytes, size_t *count, int together) {
    if (!bytes || !count) return misuse("bytes or count is a null pointer");
    if (unsteered.is_on) *count = save_values(NULL, &unsteered.saved), *bytes = unsteered.saved;
    return collective("checkpoint", "(KKi)", AT(bytes), AT(count), together);
}

int livesteer_checkpoint(const void **bytes, size_t *count) { return checkpoint(bytes, count, false); }

int livesteer_checkpoint_together(const void **bytes, size_t *count) { return checkpoint(bytes, count, true); }

int livesteer_saved(const char *path) { return call("saved", "(s)", path); }

bool livesteer_steered(void) { return !unsteered.is_on; }

int livesteer_progress(int64_t *step, int64_t *index) {
    if (unsteered.is_on && step) *step = unsteered.step;
    if (unsteered.is_on && index) *index = 0;
    return call("progress", "(KK)", AT(step), AT(index));
}

int livesteer_log_format(int *format) {
    if (!format) return misuse("format is a null pointer");
    *format = INT_MAX; /* A run that nobody steers repeats no log. */
    return call("log_format", "(K)", AT(format));
}

int livesteer_end_step(int64_t step, double time, bool last, livesteer_proposer propose, void *data, double *values,
                       size_t count) {
    if (propose && count && !values) return misuse("values is a null pointer");
    proposal = (struct proposal){propose, data, values, proposal.trial, count, proposal.room};
    if (!unsteered.is_on) {
        int code = collective("end_step", "(LdiKL)", (long long)step, time, last, AT(values), propose ? (long long)count : -1);
        /* A solver that goes on after a handler's failure has this rank's own proposal. */
        if (code < 0 && proposal.has_run) memcpy(values, proposal.trial, count * sizeof *values);
        return noting_effects(code);
    }
    if (propose && call_back(run_proposal, NULL) < 0) return livesteer_fail(*message ? message : "propose failed");
    if (proposal.has_run) memcpy(values, proposal.trial, count * sizeof *values);
    int code = propose ? reduce_unsteered(values, count, &last) : LIVESTEER_OK;
    unsteered.step = step, has_effects = last;
    return code;
}

bool livesteer_caused(const char *effect) {
    return has_effects && (unsteered.is_on ? effect && !strcmp(effect, "last") : call("caused", "(s)", effect) == 1);
}

int livesteer_on_access(livesteer_callback update, void *data) { return call("on_access", "(KK)", AT(update), AT(data)); }

int livesteer_agree(double *value) {
    if (!value) return misuse("value is a null pointer");
    if (unsteered.is_on) return reduce_unsteered(value, 1, &(bool){false});
    int code = collective("agree", "(d)", *value);
    if (!code) *value = returned;
    return code;
}

bool livesteer_looking(void) { return call("looking", "()") != 0; }

static int apply(int64_t step, double time, int last) {
    unsteered.step = step;
    return noting_effects(collective("apply", "(Ldi)", (long long)step, time, last));
}

int livesteer_apply(int64_t step, double time) { return apply(step, time, false); }

int livesteer_apply_last(int64_t step, double time) { return apply(step, time, true); }

int livesteer_publish(int64_t step, double time) {
    int code = collective("publish", "(Ld)", (long long)step, time);
    return code || returned > 0 ? forgetting(code) : LIVESTEER_OK;
}

int livesteer_mesh(const char *name, int dim, const double *domain, const int *cells, int levels, const int *ratios,
                   int ghosts, const char *fields, const char *options) {
    return call("mesh", "(siKKiKiss)", name, dim, AT(domain), AT(cells), levels, AT(ratios), ghosts, fields, options);
}

int livesteer_rectilinear(const char *name, int dim, const int *cells, const double *coordset, const double *centres,
                          const char *fields, const char *options) {
    return call("rectilinear", "(siKKKss)", name, dim, AT(cells), AT(coordset), AT(centres), fields, options);
}

int livesteer_set_layout(const char *mesh, size_t count, int dim, const int *level, const int *lo, const int *hi) {
    return call("set_layout", "(sKiKKK)", mesh, SIZE(count), dim, AT(level), AT(lo), AT(hi));
}

int livesteer_set_bounds(const char *mesh, const char *field, size_t count, const double *high, const double *low) {
    return call("set_bounds", "(ssKKK)", mesh, field, SIZE(count), AT(high), AT(low));
}

int livesteer_unstructured(const char *name, int dim, const double *domain, const char *fields, const char *options) {
    return call("unstructured", "(siKss)", name, dim, AT(domain), fields, options);
}

int livesteer_set_topology(const char *mesh, size_t vertices, const double *coordset, size_t cells, int corners,
                           const int *connectivity, int origin, const bool *ghost, const bool *vertex_ghost) {
    return call("set_topology", "(sKKKiKiKK)", mesh, SIZE(vertices), AT(coordset), SIZE(cells), corners,
                AT(connectivity), origin, AT(ghost), AT(vertex_ghost));
}

int livesteer_points(const char *name, int dim, const double *domain, const char *fields, const char *options) {
    return call("points", "(siKss)", name, dim, AT(domain), fields, options);
}

int livesteer_set_rows(const char *points, size_t count, int dim, const int64_t *ids, const double *positions,
                       const bool *ghost) {
    return call("set_rows", "(sKiKKK)", points, SIZE(count), dim, AT(ids), AT(positions), AT(ghost));
}

int livesteer_parameters(const char *name, const char *params, size_t count, const double *defaults,
                         const char *options) {
    if (unsteered.is_on) declare_values(name, params, count, defaults);
    return call("parameters", "(ssKKs)", name, params, SIZE(count), AT(defaults), options);
}

int livesteer_view(const char *object, const char *name, const char *path) {
    return call("view", "(sss)", object, name, path);
}

int livesteer_delete(const char *object) {
    if (object) delete_values(object);
    return forgetting(call("delete", "(s)", object));
}

int livesteer_binder(const char *object, livesteer_callback binder, void *data) {
    return call("binder", "(sKK)", object, AT(binder), AT(data));
}

bool livesteer_wanted(const char *object, const char *field) {
    return !asking || (object && field && !strcmp(field, asking->field) && !strcmp(object, asking->object));
}

static void note_row(struct row row) {
    if (asking->count == asking->room) {
        size_t room = asking->room ? 2 * asking->room : asking->patches + 1;
        struct row *rows = realloc(asking->rows, room * sizeof row);
        if (!rows) {
            asking->is_full = true;
            return;
        }
        asking->rows = rows;
        asking->room = room;
    }
    asking->rows[asking->count++] = row;
}

/* Inside a binder nothing crosses into Python, and all fields but the wanted one are passed over. */
static int bind_row(const char *object, const char *field, struct row row) {
    if (!asking) return call("bind", "(ssy#)", object, field, (const char *)&row, (Py_ssize_t)sizeof row);
    if (livesteer_wanted(object, field)) note_row(row);
    return LIVESTEER_OK;
}

int livesteer_bind(const char *object, const char *field, livesteer_type type, void *data, size_t count) {
    return bind_row(object, field, (struct row){BLOCK, type, LIVESTEER_ALL, (intptr_t)data, (int64_t)count});
}

int livesteer_bind_patches(const char *mesh, const char *field, livesteer_type type, void *const *patches) {
    if (!asking || !patches) return bind_row(mesh, field, (struct row){POINTERS, type, LIVESTEER_ALL, (intptr_t)patches});
    if (!livesteer_wanted(mesh, field)) return LIVESTEER_OK;
    for (size_t at = 0; at < asking->patches; at++) /* The list itself may be gone once the binder has returned. */
        note_row((struct row){POINTER, type, (int64_t)at, (intptr_t)patches[at]});
    return LIVESTEER_OK;
}

int livesteer_bind_strided(const char *object, const char *field, int patch, livesteer_type type, void *data,
                           int axes, const int64_t *shape, const int64_t *strides_bytes) {
    struct row row = {STRIDED, type, patch, (intptr_t)data, shape && strides_bytes ? axes : 0};
    for (int axis = 0; axis < row.size && axis < AXES_MAX; axis++) {
        row.shape[axis] = shape[axis];
        row.strides[axis] = strides_bytes[axis];
    }
    return bind_row(object, field, row);
}

/* As bridge.py lays it out. */
struct transfer { livesteer_transfer function; void *data; size_t count; const int64_t *places; void *values; };

static int64_t relay(void *call) {
    const struct transfer *it = call;
    return it->function(it->data, it->count, it->places, it->values);
}

int livesteer_bind_device(const char *object, const char *field, livesteer_transfer read, livesteer_transfer write,
                          livesteer_transfer survey, void *data) {
    return call("bind_device", "(ssKKKKK)", object, field, AT(read), AT(write), AT(survey), AT(data), AT(relay));
}

int livesteer_edit(const char *object, const char *field) { return call("edit", "(ss)", object, field); }

int livesteer_allocate(livesteer_type type, size_t count, void **data) {
    size_t item = type == LIVESTEER_FLOAT64 || type == LIVESTEER_INT64 ? 8 : type < LIVESTEER_INT8 ? 4 : 1;
    if (unsteered.is_on && (!data || count > SIZE_MAX / 8 || posix_memalign(data, 64, (count ? count : 1) * item)))
        return livesteer_fail("that memory could not be allocated");
    return call("allocate", "(iKK)", (int)type, SIZE(count), AT(data));
}

int livesteer_writing(const void *data) { return call("writing", "(K)", AT(data)); }

int livesteer_release(void *data) {
    if (unsteered.is_on) free(data);
    return call("release", "(K)", AT(data));
}

int livesteer_command(const char *object, const char *name, const char *params, const char *options,
                      livesteer_callback handler, livesteer_callback check, void *data) {
    return call("command", "(ssssKKK)", object, name, params, options, AT(handler), AT(check), AT(data));
}

int livesteer_request(const char *object, const char *name, const char *params, const char *options,
                      livesteer_callback check, void *data) {
    return call("request", "(ssssKK)", object, name, params, options, AT(check), AT(data));
}

bool livesteer_next_request(const char *object, const char *name) {
    if (!has_requests && !solver_floats) return false; /* Inside a callback, commands are still adding some. */
    int code = call("next_request", "(ss)", object, name);
    if (!code) has_requests = returned > 0;
    return code == 1 || livesteer_must(code, NULL, 0);
}

int livesteer_react(const char *effect, livesteer_callback reaction, void *data) {
    return call("react", "(sKK)", effect, AT(reaction), AT(data));
}

int livesteer_reaction_cost(const char *effect, double cost_s) { return call("reaction_cost", "(sd)", effect, cost_s); }

bool livesteer_given(const char *owner, const char *name) {
    const struct value *own = value_named(owner, name, false);
    int code = own ? *own->text != 0 : call_on(owner, "given", "(ss)", owner, name);
    return code == 1 || livesteer_must(code, NULL, 0); /* It has no other way to report a name that is wrong. */
}

int livesteer_get(const char *owner, const char *name, double *value) {
    return get_number("get", owner, name, value, sizeof *value);
}

int livesteer_get_float(const char *owner, const char *name, float *value) {
    return get_number("get_float", owner, name, value, sizeof *value);
}

int livesteer_get_int32(const char *owner, const char *name, int32_t *value) {
    return get_number("get_int32", owner, name, value, sizeof *value);
}

int livesteer_get_int(const char *owner, const char *name, int64_t *value) {
    return get_number("get_int", owner, name, value, sizeof *value);
}

int livesteer_get_text(const char *owner, const char *name, char *text, size_t capacity) {
    if (text && read_text(text_of(owner, name), text, capacity)) return LIVESTEER_OK;
    return call_on(owner, "get_text", "(ssKK)", owner, name, AT(text), SIZE(capacity));
}

int livesteer_get_array(const char *owner, const char *name, double *values, size_t capacity, size_t *count) {
    if (read_array(text_of(owner, name), values, capacity, count)) return LIVESTEER_OK;
    return call_on(owner, "get_array", "(ssKKK)", owner, name, AT(values), SIZE(capacity), AT(count));
}

int livesteer_contains(const char *owner, const char *name, int dim, size_t count, const double *positions,
                       bool *inside) {
    return call_on(owner, "contains", "(ssiKKK)", owner, name, dim, SIZE(count), AT(positions), AT(inside));
}

int livesteer_set(const char *parameters, const char *name, double value) {
    struct value *own = value_named(parameters, name, false);
    bool is_plain = own && (!*own->text || read_number(own->text, "get", &(double){0}));
    int code = is_plain ? LIVESTEER_OK : call_on(parameters, "set", "(ssd)", parameters, name, value);
    if (own && !code) assign(own, value);
    return forgetting(code);
}
