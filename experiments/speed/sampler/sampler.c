/* Samples the calling thread by its own CPU time. Each line has the time, the native place and the Python stack. */
#define Py_BUILD_CORE
#include <Python.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <internal/pycore_frame.h>
#include <linux/perf_event.h>
#include <setjmp.h>
#include <signal.h>
#include <sys/syscall.h>
#include <ucontext.h>

static int out, by_line;
static PyThreadState *thread;
static sigjmp_buf walk;
static volatile int is_walking;

/* A frame that is half made can lead anywhere. Any other fault ends the process as usual. */
static void fault(int number) {
    if (is_walking) siglongjmp(walk, 1);
    signal(number, SIG_DFL);
}

static void sample(int signal, siginfo_t *info, void *context) {
    int error = errno;
    char line[4096], *to = line;
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    to += sprintf(to, "%ld.%09ld %llx", now.tv_sec, now.tv_nsec, ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP]);
    if (!(is_walking = !sigsetjmp(walk, 0))) return;
    _PyInterpreterFrame *frame = thread->cframe->current_frame;
    _PyStackChunk *chunk = thread->datastack_chunk;
    /* While the interpreter is being entered, its frame is not yet set. Generators' frames are left out too. */
    if (chunk && (PyObject **)frame >= chunk->data && (PyObject **)frame < thread->datastack_top)
        for (; frame && to < line + 3800; frame = frame->previous) {
            PyCodeObject *code = frame->f_code;
            if (!code || (uintptr_t)code % 8 || (uintptr_t)code < 65536 || !PyCode_Check(code)) break;
            const char *file = PyUnicode_DATA(code->co_filename);
            to += sprintf(to, " %s%.100s", strstr(file, "/livesteer/") ? "*" : "", (char *)PyUnicode_DATA(code->co_qualname));
            if (by_line) to += sprintf(to, ":%d", PyCode_Addr2Line(code, 2 * _PyInterpreterFrame_LASTI(frame)));
        }
    is_walking = 0;
    *to++ = '\n';
    if (write(out, line, to - line)) errno = error;
}

void start(const char *path, long period_ns) {
    struct perf_event_attr clock = {PERF_TYPE_SOFTWARE, sizeof clock, PERF_COUNT_SW_TASK_CLOCK, {period_ns}};
    out = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), thread = PyThreadState_Get();
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = fault, .sa_flags = SA_NODEFER}, NULL);
    by_line = getenv("BY_LINE") != NULL;
    sigaction(SIGRTMIN + 5, &(struct sigaction){.sa_sigaction = sample, .sa_flags = SA_SIGINFO | SA_RESTART}, NULL);
    int fd = syscall(SYS_perf_event_open, &clock, 0, -1, -1, PERF_FLAG_FD_CLOEXEC);
    fcntl(fd, F_SETOWN_EX, &(struct f_owner_ex){F_OWNER_TID, gettid()});
    fcntl(fd, F_SETSIG, SIGRTMIN + 5), fcntl(fd, F_SETFL, O_ASYNC);
}
