/* Lets a paused rank hear of SIGTERM, while the solver's own handler still gets it.
 *
 * Python's `signal` can't do that for a handler in C or Fortran, nor from a thread. A signal that comes within a pause
 * is held back until the paused step has been published, since it or the solver's handler may end the process at once.
 */
#include "kernels.h"

#include <signal.h>
#include <unistd.h>

#define WRAPPED_MAX 16
#define HELD_S_MAX 30 /* A rank that hangs meanwhile is then ended by SIGALRM. */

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

static volatile sig_atomic_t holder, held;
static struct sigaction displaced; /* `hold` stands in for this action. */

static void hold(int number) {
    bool kills = displaced.sa_handler == SIG_DFL;
    /* A command has forked this process, or a second signal is to reach the handler of a rank that hangs. */
    if (getpid() != holder || (held && !kills)) {
        sigaction(number, &displaced, NULL);
        raise(number);
    } else if (!held) {
        held = 1;
        if (kills) alarm(HELD_S_MAX);
    }
}

/* Holds back SIGTERM, and says whether one has come. */
PyObject *py_hold_sigterm(PyObject *module, PyObject *unused) {
    struct sigaction now;
    if (!held && !sigaction(SIGTERM, NULL, &now) && now.sa_handler != hold && now.sa_handler != SIG_IGN) {
        holder = getpid();
        displaced = now;
        sigaction(SIGTERM, &(struct sigaction){.sa_handler = hold, .sa_flags = SA_RESTART}, NULL);
    }
    return PyBool_FromLong(held);
}

PyObject *py_sigterm_will_kill(PyObject *module, PyObject *unused) {
    return PyBool_FromLong(held && displaced.sa_handler == SIG_DFL);
}

PyObject *py_release_sigterm(PyObject *module, PyObject *unused) {
    struct sigaction now;
    if (!sigaction(SIGTERM, NULL, &now) && now.sa_handler == hold) sigaction(SIGTERM, &displaced, NULL);
    if (__atomic_exchange_n(&held, 0, __ATOMIC_RELAXED)) {
        kill(getpid(), SIGTERM);
        heard = 0; /* It has ended one pause, and must not end the next. */
        if (PyErr_CheckSignals()) return NULL;
    }
    Py_RETURN_NONE;
}

PyObject *py_watch_sigterm(PyObject *module, PyObject *unused) {
    struct sigaction now;
    if (sigaction(SIGTERM, NULL, &now) || now.sa_sigaction == hear) Py_RETURN_NONE;
    if (now.sa_handler == SIG_DFL || now.sa_handler == SIG_IGN || now.sa_handler == hold) Py_RETURN_NONE;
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
