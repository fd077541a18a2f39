/* Livesteer for C and C++. Under MPI, include livesteer_mpi.h instead.
 *
 * Each function is the Python call of the same name, with the same rules about which are collective.
 *
 * - A process has one run. Objects and fields are named by text. Call from one thread at a time.
 * - A call that fails prints the cause and ends the program. Inside a callback it ends that callback instead, as a
 *   failure: by longjmp in C, and in C++ by an exception. To check errors yourself, define LIVESTEER_CHECK_ERRORS
 *   before including this file. A result of 0 is then success, and after any other, livesteer_error() gives the cause.
 * - `fields`, `params` and `options` are Python's keyword arguments, written as the inside of a TOML table:
 *   "level = {unit = 'm', low = 0}, bed = 'm'". They may be NULL.
 * - A run that nobody steers starts no Python, and doesn't check its declarations. LIVESTEER_CHECK=1 checks them.
 * - Arguments are copied, except the arrays that are bound.
 * - The solver's floating-point traps, flags and rounding are put aside during a call, and hold in its callbacks.
 */
#ifndef LIVESTEER_H
#define LIVESTEER_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum {
    LIVESTEER_OK = 0,
    LIVESTEER_FAILED = -1, /* Python could not start, a callback failed, or the system refused something */
    LIVESTEER_MISUSE = -2  /* the call breaks the library's rules */
};

typedef enum {
    LIVESTEER_FLOAT64,
    LIVESTEER_FLOAT32,
    LIVESTEER_INT64,
    LIVESTEER_INT32,
    LIVESTEER_INT8,
    LIVESTEER_UINT8,
    LIVESTEER_BOOL
} livesteer_type;

/* The cause of the last failure. */
const char *livesteer_error(void);

/* Returns how many pieces it touched on this rank (0 from a check, a reaction or a binder), or a negative number for
 * failure. It may call this library. No C++ exception of the solver's may leave it. */
typedef int64_t (*livesteer_callback)(void *data);
/* `return livesteer_fail("why");` fails a callback, and tells the client why. */
int livesteer_fail(const char *message);

/* ---- The run ---- */

/* How ranks talk. Each function returns 0 for success. livesteer_mpi.h fills this in for MPI. */
typedef struct {
    int rank, size;
    void *data;
    int (*minimum)(void *data, double *values, int count); /* in place, over all ranks */
    int (*broadcast)(void *data, void *bytes, int count, int root);
    int (*start_minimum)(void *data, double *values, int count); /* may be NULL; one is under way at a time */
    int (*finish_minimum)(void *data, int wait, int *done);
} livesteer_comm;

/* `comm` is NULL for one process. `resume` is NULL, or what livesteer_checkpoint gave. Collective. */
int livesteer_attach(const livesteer_comm *comm, const void *resume, size_t resume_bytes, const char *options);
/* Starts to send `values` to `rank`, or else to receive them from it. Only messages of equal `count` may match, and
 * those in order. finish_minimum finishes that too. */
typedef int (*livesteer_post)(void *data, double *values, int count, int rank, int sends);
/* livesteer_attach, for ranks that have messages, and so needn't meet while a schedule waits. Each start_minimum or
 * `post`, and its finish_minimum, gets a copy of the `data_bytes` at comm->data to keep its request in. */
int livesteer_attach_copying(const livesteer_comm *comm, size_t data_bytes, livesteer_post post, const void *resume,
                             size_t resume_bytes, const char *options);
/* The fields' arrays must still exist. Call it before MPI_Finalize. Collective. */
int livesteer_close(void);
/* What to store in the solver's own checkpoint, after a step's end or livesteer_close. Save rank 0's bytes, which
 * hold the tracks whole. They last until the next checkpoint. Collective. */
int livesteer_checkpoint_together(const void **bytes, size_t *count);
/* The same, but it waits for no other rank. Each leaves its part of the tracks in the run's folder. */
int livesteer_checkpoint(const void **bytes, size_t *count);
/* Says that the file or folder which holds the last checkpoint is whole, so that a branch can start from it. A branch's
 * solver finds its copy in the environment variable LIVESTEER_CHECKPOINT. Call it on all ranks. It never waits. */
int livesteer_saved(const char *path);
/* After livesteer_attach: false on all ranks if nobody steers or checks the run, so that it has started no Python. */
bool livesteer_steered(void);
/* The last boundary's step, and the index of the command that is running. Either may be NULL.
 * Outside handlers, checks and reactions, the index is only for reports, and a replay may refuse it. */
int livesteer_progress(int64_t *step, int64_t *index);
/* In a handler, check or reaction: the format in which the command was logged, so that an old one can run as it did. */
int livesteer_log_format(int *format);

/* ---- The end of a step ---- */

/* Fills `values` with this rank's numbers, such as its next time step, and returns 0 or livesteer_fail("why"). It runs
 * after the step's writes, and again if anything changes. So it must be safe to repeat, and must not communicate.
 * `values` is a copy of livesteer_end_step's, which keep their old numbers until that returns. */
typedef int64_t (*livesteer_proposer)(void *data, double *values);
/* Applies the commands that are due, replaces the `count` values with their minima over all ranks, and shows the step.
 * Call it once for each accepted step, with a rising number, in place of the solver's own reduction. Collective.
 * `last` on any rank makes this the job's final step on all, and it then has the effect "last".
 * A solver with no reduction gives NULL for `propose`, and the same `last` on all ranks. */
int livesteer_end_step(int64_t step, double time, bool last, livesteer_proposer propose, void *data, double *values,
                       size_t count);
/* Whether a command of the last step's end, or of livesteer_close, had this effect. All have "applied". */
bool livesteer_caused(const char *effect);
/* `update` sets the layouts and rows. It runs only at steps that use the objects, and must not communicate. */
int livesteer_on_access(livesteer_callback update, void *data);
/* Replaces `value` with its minimum over all ranks, in a handler or between steps. Collective. */
int livesteer_agree(double *value);

/* A step may instead end with livesteer_agree, livesteer_apply and livesteer_publish, which are all collective.
 * Commands then take collectives of their own. At the job's final step, call livesteer_apply_last. */
int livesteer_apply(int64_t step, double time);
int livesteer_apply_last(int64_t step, double time);
int livesteer_publish(int64_t step, double time);
/* After livesteer_agree: whether this step uses the objects. The last always does, so test `last || livesteer_looking()`. */
bool livesteer_looking(void);

/* ---- Objects ---- */

/* `domain` is the low corner then the high one. `ratios` has levels - 1 numbers, or is NULL for 2 throughout. */
int livesteer_mesh(const char *name, int dim, const double *domain, const int *cells, int levels, const int *ratios,
                   int ghosts, const char *fields, const char *options);
/* A stretched mesh. `coordset` has the cells[0] + 1 edges along x, then those along y and z. `centres` is laid out
 * likewise, or is NULL if they are midway. Ghosts and levels are options, as in "ghosts = [2, 2, 0]". */
int livesteer_rectilinear(const char *name, int dim, const int *cells, const double *coordset, const double *centres,
                          const char *fields, const char *options);
/* This rank's patches. Corners are x first, from 0, in cells of the patch's level, and `hi` is exclusive.
 * Static fields must be bound again, unless the binder binds them, and the old arrays may be freed. */
int livesteer_set_layout(const char *mesh, size_t count, int dim, const int *level, const int *lo, const int *hi);
/* True bounds of a field, one for each patch, for the step that is ending. Either may be NULL. */
int livesteer_set_bounds(const char *mesh, const char *field, size_t count, const double *high, const double *low);

/* A flat mesh of triangles and quadrilaterals. A field with "association = 'vertex'" has a value for each vertex. */
int livesteer_unstructured(const char *name, int dim, const double *domain, const char *fields, const char *options);
/* This rank's cells. `coordset` has x and y for each vertex, and `connectivity` has 3 or 4 `corners` for each cell, in
 * order round it and numbered from `origin`. A triangle among quadrilaterals repeats its last. The flags mark copies
 * that other ranks own. They may be NULL if there is one rank, and `vertex_ghost` if no field is on vertices.
 * Static fields must be bound again, unless the binder binds them. */
int livesteer_set_topology(const char *mesh, size_t vertices, const double *coordset, size_t cells, int corners,
                           const int *connectivity, int origin, const bool *ghost, const bool *vertex_ghost);

int livesteer_points(const char *name, int dim, const double *domain, const char *fields, const char *options);
/* This rank's points, with `dim` coordinates for each. `ghost` may be NULL, and so is `ids` for a set with the option
 * "ids = false". If `count` changes, static fields must be bound again. */
int livesteer_set_rows(const char *points, size_t count, int dim, const int64_t *ids, const double *positions,
                       const bool *ghost);

/* The first `count` of `params` take their defaults from `defaults`. A resumed run starts from its checkpoint's. */
int livesteer_parameters(const char *name, const char *params, size_t count, const double *defaults,
                         const char *options);
/* A view written in Python, named as "module:Class". */
int livesteer_view(const char *object, const char *name, const char *path);
/* Collective. */
int livesteer_delete(const char *object);

/* ---- Arrays ----
 * A field is bound inside its object's binder, which says where the arrays are now. Only a static field may be bound
 * anywhere else. A static field's array must last until the layout is set or the field is bound again.
 * A patch includes its ghost cells, and x varies fastest unless strides say otherwise. A field may have a width of its
 * own, as in "u = {ghosts = 2}". */

/* `binder` calls livesteer_bind, or the like, for each of the object's fields. It is run here, and then inside any call
 * that needs a field, on some ranks and not on others. So it must do nothing else, and never communicate. */
int livesteer_binder(const char *object, livesteer_callback binder, void *data);
/* A binder is run for one field at a time, and may skip those for which this is false. It is true outside a binder. */
bool livesteer_wanted(const char *object, const char *field);
/* `count` elements in one block: the patches one after another, or each point's values. */
int livesteer_bind(const char *object, const char *field, livesteer_type type, void *data, size_t count);
/* One pointer for each patch of the layout. */
int livesteer_bind_patches(const char *mesh, const char *field, livesteer_type type, void *const *patches);
/* Any arrangement, for one patch or, with LIVESTEER_ALL, for the whole field. The axes are ([patch,] [z,] y, x), or
 * (point, [value]). */
#define LIVESTEER_ALL (-1)
int livesteer_bind_strided(const char *object, const char *field, int patch, livesteer_type type, void *data,
                           int axes, const int64_t *shape, const int64_t *strides_bytes);
/* Call it before writing to a static field. In a handler, call it for any field, so that a failure is put back. */
int livesteer_edit(const char *object, const char *field);

/* A field on a GPU, or anywhere else that only the solver can reach. It needs no binder, and outlasts layouts.
 * A cell's place is its index in livesteer_bind's one block. A point has one value. All pointers are on the host.
 * - `read` copies the cells at `count` places into `values`, in the field's declared type. With `places` NULL, all.
 * - `write` copies `values` to those places. It is NULL for a field that is declared with writable = false.
 * - `survey` may be NULL. With it, maxima and sums fetch few cells. `places` has six numbers for each of `count` boxes:
 *   its first place, its size along x, y and z, and the steps in place to the next y and the next z. For each, it puts
 *   three doubles in `values`: the least cell, the greatest and the sum. A NaN cell must make the sum NaN.
 * Each waits for the solver's work on the field and then for its own, never communicates, and returns 0 for success. */
typedef int (*livesteer_transfer)(void *data, size_t count, const int64_t *places, void *values);
int livesteer_bind_device(const char *object, const char *field, livesteer_transfer read, livesteer_transfer write,
                          livesteer_transfer survey, void *data);

/* Memory that other processes read in place, with no copy. The solver must call livesteer_writing before its first
 * write to it after each step's end. Without shared memory it is ordinary memory. */
int livesteer_allocate(livesteer_type type, size_t count, void **data);
/* `data` points anywhere into what livesteer_allocate gave, or is NULL for all of it. It never waits. */
int livesteer_writing(const void *data);
int livesteer_release(void *data);

/* ---- Commands ---- */

/* `check` may be NULL. If it fails on any rank, no rank runs `handler`.
 * `options` may give `effects`, `doc`, and `cost_s`, which is how many seconds a call takes. */
int livesteer_command(const char *object, const char *name, const char *params, const char *options,
                      livesteer_callback handler, livesteer_callback check, void *data);
/* A command that only tells the solver something, and so takes no collective. `check` may be NULL. It returns the
 * pieces that a call concerns on this rank, may run more than once, and must neither communicate nor change anything. */
int livesteer_request(const char *object, const char *name, const char *params, const char *options,
                      livesteer_callback check, void *data);
/* Takes the oldest accepted call, whose arguments are then LIVESTEER_ARGUMENTS. Take them all before a checkpoint. */
bool livesteer_next_request(const char *object, const char *name);
/* Runs `reaction` straight after each command with this effect, so perhaps many times in a step. Collective.
 * If it fails on any rank, the step's commands finish, and then the step's end fails on all. */
int livesteer_react(const char *effect, livesteer_callback reaction, void *data);
/* About how long that reaction takes. Without it, schedules of its commands must be far apart until it has run. */
int livesteer_reaction_cost(const char *effect, double cost_s);

/* ---- Values ----
 * `owner` is a parameters object or, for a command or a request, LIVESTEER_ARGUMENTS. A variable must have room for all
 * that the declaration lets a client send. */
#define LIVESTEER_ARGUMENTS ""

/* False if an optional value was left out. */
bool livesteer_given(const char *owner, const char *name);
int livesteer_get(const char *owner, const char *name, double *value);
/* For type = 'float32', or a range that a float holds. */
int livesteer_get_float(const char *owner, const char *name, float *value);
/* For type = 'int', which has 32 bits, or a bool. */
int livesteer_get_int32(const char *owner, const char *name, int32_t *value);
/* A whole number, or 0 or 1 for a bool. */
int livesteer_get_int(const char *owner, const char *name, int64_t *value);
/* UTF-8, with its terminating zero, so `capacity` must be more than max_bytes. */
int livesteer_get_text(const char *owner, const char *name, char *text, size_t capacity);
/* A point, an array in C order, or a region's bounds. With `values` NULL it gives only the count. */
int livesteer_get_array(const char *owner, const char *name, double *values, size_t capacity, size_t *count);
/* Which of `count` positions, of `dim` coordinates each, are in a region. */
int livesteer_contains(const char *owner, const char *name, int dim, size_t count, const double *positions,
                       bool *inside);
/* Assigns to a parameter that is a number or a bool. Do it on all ranks. */
int livesteer_set(const char *parameters, const char *name, double value);

/* ---- Unchecked errors ---- */

/* Returns if `code` is 0. Otherwise it ends the running callback or, outside any, the program. */
int livesteer_must(int code, const char *file, int line);
/* Ends the running callback as a failure, and returns only if there is none. */
void livesteer_leave_callback(void);

/* While one of these is added, callbacks are called through `run`, and `leave` ends them in place of longjmp. */
typedef struct livesteer_unwinder {
    int64_t (*run)(livesteer_callback callback, void *data);
    void (*leave)(void);
    struct livesteer_unwinder *next;
} livesteer_unwinder;
void livesteer_add_unwinder(livesteer_unwinder *unwinder);
void livesteer_remove_unwinder(livesteer_unwinder *unwinder);

#ifdef __cplusplus
}
#endif

#if defined(__cpp_exceptions) && __cplusplus >= 201103L
extern "C++" {
#include <exception>
}
/* Each C++ file adds an unwinder for as long as its code is loaded, so that a failed call runs the destructors. */
static struct livesteer_exceptions : livesteer_unwinder {
    livesteer_exceptions() {
        run = [](livesteer_callback callback, void *data) -> int64_t {
            try {
                return callback(data);
            } catch (const failed_call &) {
                return LIVESTEER_FAILED;
            }
        };
        leave = [] { throw failed_call(); };
        livesteer_add_unwinder(this);
    }
    ~livesteer_exceptions() { livesteer_remove_unwinder(this); }
    /* If the exception can't pass a function, such as one that is noexcept, the callback is left by longjmp. */
    struct failed_call {
        failed_call() {
            if (std::get_terminate() != jump) solvers() = std::set_terminate(jump);
        }
        ~failed_call() { std::set_terminate(solvers()); }
        static std::terminate_handler &solvers() {
            static std::terminate_handler handler;
            return handler;
        }
        static void jump() {
            std::set_terminate(solvers());
            livesteer_leave_callback();
            std::terminate();
        }
    };
} livesteer_exceptions_of_this_file;
#endif

#ifndef LIVESTEER_CHECK_ERRORS
#define LIVESTEER_MUST(call) livesteer_must(call, __FILE__, __LINE__)
#define livesteer_attach(...) LIVESTEER_MUST(livesteer_attach(__VA_ARGS__))
#define livesteer_attach_copying(...) LIVESTEER_MUST(livesteer_attach_copying(__VA_ARGS__))
#define livesteer_close(...) LIVESTEER_MUST(livesteer_close(__VA_ARGS__))
#define livesteer_checkpoint(...) LIVESTEER_MUST(livesteer_checkpoint(__VA_ARGS__))
#define livesteer_saved(...) LIVESTEER_MUST(livesteer_saved(__VA_ARGS__))
#define livesteer_checkpoint_together(...) LIVESTEER_MUST(livesteer_checkpoint_together(__VA_ARGS__))
#define livesteer_progress(...) LIVESTEER_MUST(livesteer_progress(__VA_ARGS__))
#define livesteer_log_format(...) LIVESTEER_MUST(livesteer_log_format(__VA_ARGS__))
#define livesteer_end_step(...) LIVESTEER_MUST(livesteer_end_step(__VA_ARGS__))
#define livesteer_on_access(...) LIVESTEER_MUST(livesteer_on_access(__VA_ARGS__))
#define livesteer_agree(...) LIVESTEER_MUST(livesteer_agree(__VA_ARGS__))
#define livesteer_apply(...) LIVESTEER_MUST(livesteer_apply(__VA_ARGS__))
#define livesteer_apply_last(...) LIVESTEER_MUST(livesteer_apply_last(__VA_ARGS__))
#define livesteer_publish(...) LIVESTEER_MUST(livesteer_publish(__VA_ARGS__))
#define livesteer_mesh(...) LIVESTEER_MUST(livesteer_mesh(__VA_ARGS__))
#define livesteer_rectilinear(...) LIVESTEER_MUST(livesteer_rectilinear(__VA_ARGS__))
#define livesteer_set_layout(...) LIVESTEER_MUST(livesteer_set_layout(__VA_ARGS__))
#define livesteer_set_bounds(...) LIVESTEER_MUST(livesteer_set_bounds(__VA_ARGS__))
#define livesteer_unstructured(...) LIVESTEER_MUST(livesteer_unstructured(__VA_ARGS__))
#define livesteer_set_topology(...) LIVESTEER_MUST(livesteer_set_topology(__VA_ARGS__))
#define livesteer_points(...) LIVESTEER_MUST(livesteer_points(__VA_ARGS__))
#define livesteer_set_rows(...) LIVESTEER_MUST(livesteer_set_rows(__VA_ARGS__))
#define livesteer_parameters(...) LIVESTEER_MUST(livesteer_parameters(__VA_ARGS__))
#define livesteer_view(...) LIVESTEER_MUST(livesteer_view(__VA_ARGS__))
#define livesteer_delete(...) LIVESTEER_MUST(livesteer_delete(__VA_ARGS__))
#define livesteer_binder(...) LIVESTEER_MUST(livesteer_binder(__VA_ARGS__))
#define livesteer_bind(...) LIVESTEER_MUST(livesteer_bind(__VA_ARGS__))
#define livesteer_bind_patches(...) LIVESTEER_MUST(livesteer_bind_patches(__VA_ARGS__))
#define livesteer_bind_strided(...) LIVESTEER_MUST(livesteer_bind_strided(__VA_ARGS__))
#define livesteer_bind_device(...) LIVESTEER_MUST(livesteer_bind_device(__VA_ARGS__))
#define livesteer_edit(...) LIVESTEER_MUST(livesteer_edit(__VA_ARGS__))
#define livesteer_allocate(...) LIVESTEER_MUST(livesteer_allocate(__VA_ARGS__))
#define livesteer_writing(...) LIVESTEER_MUST(livesteer_writing(__VA_ARGS__))
#define livesteer_release(...) LIVESTEER_MUST(livesteer_release(__VA_ARGS__))
#define livesteer_command(...) LIVESTEER_MUST(livesteer_command(__VA_ARGS__))
#define livesteer_request(...) LIVESTEER_MUST(livesteer_request(__VA_ARGS__))
#define livesteer_react(...) LIVESTEER_MUST(livesteer_react(__VA_ARGS__))
#define livesteer_reaction_cost(...) LIVESTEER_MUST(livesteer_reaction_cost(__VA_ARGS__))
#define livesteer_get(...) LIVESTEER_MUST(livesteer_get(__VA_ARGS__))
#define livesteer_get_float(...) LIVESTEER_MUST(livesteer_get_float(__VA_ARGS__))
#define livesteer_get_int32(...) LIVESTEER_MUST(livesteer_get_int32(__VA_ARGS__))
#define livesteer_get_int(...) LIVESTEER_MUST(livesteer_get_int(__VA_ARGS__))
#define livesteer_get_text(...) LIVESTEER_MUST(livesteer_get_text(__VA_ARGS__))
#define livesteer_get_array(...) LIVESTEER_MUST(livesteer_get_array(__VA_ARGS__))
#define livesteer_contains(...) LIVESTEER_MUST(livesteer_contains(__VA_ARGS__))
#define livesteer_set(...) LIVESTEER_MUST(livesteer_set(__VA_ARGS__))
#endif

#endif
