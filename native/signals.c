/* Lets a paused rank hear of SIGTERM, while the solver's own handler still gets it.
 *
 * Python's `signal` can't do that for a handler in C or Fortran, nor from a thread. A process that has no handler is
 * left as it is, so it still dies of the signal.
 */
#include "kernels.h"

#include <signal.h>

#define WRAPPED_MAX 16

/* A handler that the solver installs later may call ours as the one before it. That call is for the next one down. */
static struct sigaction wrapped[WRAPPED_MAX];
static volatile sig_atomic_t count, depth, heard;

static void hear(int number, siginfo_t *info, void *context) {
    heard = 1;
    if (depth >= count) return;
    const struct sigaction *next = &wrapped[count - ++depth];
    next->sa_flags & SA_SIGINFO ? next->sa_sigaction(number, info, context) : next->sa_handler(number);
    depth--;
}

PyObject *py_watch_sigterm(PyObject *module, PyObject *unused) {
    struct sigaction now;
    if (sigaction(SIGTERM, NULL, &now) || now.sa_sigaction == hear) Py_RETURN_NONE;
    if (now.sa_handler == SIG_DFL || now.sa_handler == SIG_IGN) Py_RETURN_NONE;
    int place = 0;
    while (place < count && wrapped[place].sa_handler != now.sa_handler) place++;
    if (place == WRAPPED_MAX) Py_RETURN_NONE;
    wrapped[place] = now;
    count = place + 1;
    now.sa_sigaction = hear;
    now.sa_flags |= SA_SIGINFO;
    sigaction(SIGTERM, &now, NULL);
    Py_RETURN_NONE;
}

/* Whether one has come since the last call, or is waiting for a solver that blocks it. */
PyObject *py_take_sigterm(PyObject *module, PyObject *unused) {
    sigset_t pending;
    bool waits = !sigpending(&pending) && sigismember(&pending, SIGTERM) == 1;
    return PyBool_FromLong(__atomic_exchange_n(&heard, 0, __ATOMIC_RELAXED) || waits);
}
