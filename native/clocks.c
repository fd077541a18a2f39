/* The clocks that the budget reads at every boundary. With cold caches, each took Python 10 to 20 microseconds. */
#include "kernels.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <time.h>
#include <unistd.h>

/* The kernel's count can't have grown unless the thread has been off its core for longer than two clocks differ by. */
#define OFF_CORE_S_MIN 5e-6

static _Thread_local struct {
    bool opened;
    int fd; /* negative if the kernel keeps no count */
    double off_core_s, queued_s;
} thread;
static pthread_key_t closer;
static pthread_once_t prepared = PTHREAD_ONCE_INIT;

static void close_counts(void *unused) {
    if (thread.opened && thread.fd >= 0) close(thread.fd);
    thread.opened = false;
}

static void in_child(void) { close_counts(NULL); }

static void prepare(void) {
    pthread_key_create(&closer, close_counts);
    pthread_atfork(NULL, NULL, in_child);
}

static double seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return (double)time.tv_sec + 1e-9 * (double)time.tv_nsec;
}

/* Brings the thread's `queued_s` up to date, and returns the time. */
static double read_counts(void) {
    if (!thread.opened) {
        pthread_once(&prepared, prepare);
        pthread_setspecific(closer, &thread);
        thread.fd = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
        thread.opened = true;
        thread.off_core_s = thread.queued_s = 0;
    }
    if (thread.fd < 0) return seconds(CLOCK_MONOTONIC);
    /* Reading the CPU clock may end the thread's turn, so it comes first. */
    double cpu_s = seconds(CLOCK_THREAD_CPUTIME_ID), now_s = seconds(CLOCK_MONOTONIC);
    if (now_s - cpu_s - thread.off_core_s < OFF_CORE_S_MIN) return now_s;
    char text[64] = {0}, *rest;
    if (pread(thread.fd, text, sizeof text - 1, 0) > 0) {
        strtoull(text, &rest, 10);
        thread.queued_s = 1e-9 * (double)strtoull(rest, NULL, 10);
        thread.off_core_s = now_s - cpu_s;
    }
    return now_s;
}

PyObject *py_queued_s(PyObject *module, PyObject *unused) {
    read_counts();
    return thread.fd < 0 ? Py_NewRef(Py_None) : PyFloat_FromDouble(thread.queued_s);
}

PyObject *py_held_s(PyObject *module, PyObject *unused) {
    double now_s = read_counts();
    return PyFloat_FromDouble(now_s - thread.queued_s);
}

PyObject *py_core(PyObject *module, PyObject *unused) { return PyLong_FromLong(sched_getcpu()); }
