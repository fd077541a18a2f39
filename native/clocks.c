/* The clocks that the budget reads at every boundary. With cold caches, each took Python 10 to 20 microseconds. */
#include "kernels.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define READING_S_MAX 1e-4

static _Thread_local struct {
    bool opened;
    int fd; /* negative if the kernel keeps no count */
    long sleeps;
    double absent_s, stolen_s; /* Those three are as `stolen_s` last found them. */
} thread;
static pthread_key_t closer;
static pthread_once_t prepared = PTHREAD_ONCE_INIT;

static void close_counts(void *unused) {
    if (thread.opened && thread.fd >= 0) close(thread.fd);
    thread.opened = false;
}

static void in_child(void) { close_counts(NULL), thread.absent_s = 0; }

static void prepare(void) {
    pthread_key_create(&closer, close_counts);
    pthread_atfork(NULL, NULL, in_child);
}

static double read_s(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

/* The kernel's count of the thread's waits for a core, or a negative number if it keeps none. */
static double queued_s(void) {
    if (!thread.opened) {
        pthread_once(&prepared, prepare);
        pthread_setspecific(closer, &thread);
        thread.fd = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
        thread.opened = true;
    }
    char text[64] = {0}, *rest;
    if (thread.fd < 0 || pread(thread.fd, text, sizeof text - 1, 0) <= 0) return -1;
    if (!strtoull(text, &rest, 10)) return -1; /* A kernel whose counts are off prints zeros, even for the time run. */
    return 1e-9 * (double)strtoull(rest, NULL, 10);
}

PyObject *py_queued_s(PyObject *module, PyObject *unused) {
    double seconds = queued_s();
    return seconds < 0 ? Py_NewRef(Py_None) : PyFloat_FromDouble(seconds);
}

/* The time for which a virtual machine's host has kept the core back, in spells in which the thread never slept.
 * The kernel counts that neither as its CPU time nor as its wait, so it would look like a call that blocks. */
static double stolen_s(double unqueued_s) {
    struct rusage usage;
    if (getrusage(RUSAGE_THREAD, &usage)) return thread.stolen_s;
    double absent_s = unqueued_s - read_s(CLOCK_THREAD_CPUTIME_ID);
    if (thread.absent_s && usage.ru_nvcsw == thread.sleeps) thread.stolen_s += absent_s - thread.absent_s;
    thread.sleeps = usage.ru_nvcsw, thread.absent_s = absent_s;
    return thread.stolen_s;
}

/* A thread that loses its core between the two readings would count the wait in only one of them. That is likeliest as
 * the system call returns, so both are taken again if that has been slow. */
PyObject *py_held_s(PyObject *module, PyObject *unused) {
    double before_s, waited_s, after_s = read_s(CLOCK_MONOTONIC);
    int tries = 0;
    do {
        before_s = after_s;
        waited_s = queued_s();
        after_s = read_s(CLOCK_MONOTONIC);
    } while (after_s - before_s > READING_S_MAX && ++tries < 3);
    return PyFloat_FromDouble(waited_s < 0 ? after_s : after_s - waited_s - stolen_s(after_s - waited_s));
}

PyObject *py_core(PyObject *module, PyObject *unused) { return PyLong_FromLong(sched_getcpu()); }

PyObject *py_set_timer(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 2) return PyErr_Format(PyExc_TypeError, "set_timer(int, int)");
    long timer = PyLong_AsLong(args[0]);
    struct itimerspec once = {.it_value.tv_nsec = PyErr_Occurred() ? 0 : PyLong_AsLong(args[1])};
    return PyErr_Occurred() ? NULL : PyBool_FromLong(!timerfd_settime(timer, 0, &once, NULL));
}
