/* The clocks that the budget reads at every boundary. With cold caches, each took Python 10 to 20 microseconds. */
#include "sums.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define READING_S_MAX 1e-4
#define ABSENCE_S_MIN 1e-5 /* Two clocks that are read in turn may seem to differ by less. */

static _Thread_local struct {
    bool opened;
    int fd; /* negative if the kernel keeps no count */
    /* Running totals, as `explain_absence` last found them. */
    long sleeps, faults;
    double absent_s, unqueued_s, stolen_s, kept_off_s;
} thread;
static pthread_key_t closer;
static pthread_once_t prepared = PTHREAD_ONCE_INIT;

static void close_counts(void *unused) {
    if (thread.opened && thread.fd >= 0) close(thread.fd);
    thread.opened = false;
}

static void in_child(void) { close_counts(NULL), thread.unqueued_s = 0; }

static void prepare(void) {
    pthread_key_create(&closer, close_counts);
    pthread_atfork(NULL, NULL, in_child);
}

double read_s(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

/* It leaves the wall clock's reading in `held_s`. */
static void read_plainly(Clocks *read) {
    read->cpu_s = read_s(CLOCK_THREAD_CPUTIME_ID);
    read->held_s = read_s(CLOCK_MONOTONIC);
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

/* Finds how much of the thread's absence it has spent in waiting for its core, or with that core kept back by a virtual
 * machine's host. The kernel counts the second as nothing at all, so it is known only in spells with no sleep.
 *
 * A thread that loses its core between two readings would count the wait in only one of them. That is likeliest as a
 * system call returns, so they are taken again if that has been slow. */
static void explain_absence(Clocks *read) {
    struct rusage usage = {.ru_nvcsw = -1};
    double waited_s;
    for (int tries = 1;; tries++) {
        waited_s = queued_s();
        getrusage(RUSAGE_THREAD, &usage);
        double after_s = read_s(CLOCK_MONOTONIC);
        if (after_s - read->held_s <= READING_S_MAX || tries == 3) break;
        read_plainly(read);
    }
    thread.absent_s = read->held_s - read->cpu_s, thread.faults = usage.ru_majflt;
    if (waited_s < 0) return;
    double unqueued_s = thread.absent_s - waited_s;
    if (thread.unqueued_s && usage.ru_nvcsw == thread.sleeps) thread.stolen_s += unqueued_s - thread.unqueued_s;
    thread.sleeps = usage.ru_nvcsw, thread.unqueued_s = unqueued_s;
    thread.kept_off_s = waited_s + thread.stolen_s;
}

/* A thread that has had its core since the last reading needs only one system call. */
Clocks read_clocks(void) {
    Clocks read;
    read_plainly(&read);
    if (fabs(read.held_s - read.cpu_s - thread.absent_s) > ABSENCE_S_MIN) explain_absence(&read);
    read.held_s -= thread.kept_off_s, read.faults = thread.faults;
    return read;
}

PyObject *py_held_s(PyObject *module, PyObject *unused) { return PyFloat_FromDouble(read_clocks().held_s); }

PyObject *py_core(PyObject *module, PyObject *unused) { return PyLong_FromLong(sched_getcpu()); }

PyObject *py_set_timer(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    if (given != 2) return PyErr_Format(PyExc_TypeError, "set_timer(int, int)");
    long timer = PyLong_AsLong(args[0]);
    struct itimerspec once = {.it_value.tv_nsec = PyErr_Occurred() ? 0 : PyLong_AsLong(args[1])};
    return PyErr_Occurred() ? NULL : PyBool_FromLong(!timerfd_settime(timer, 0, &once, NULL));
}
