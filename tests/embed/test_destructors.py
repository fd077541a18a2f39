"""A C++ callback in which a call fails."""

import pytest

from tests.embed.support import STRICT, config, run

SOURCE = """
#include <livesteer.h>
#include <cstdio>
#include <dlfcn.h>
#include <unistd.h>
static bool has_run, is_released;
struct Guard { ~Guard() { is_released = true; } };
int64_t read_depth();
int main() {
    dlclose(dlopen(FOLDER "/plugin.so", RTLD_NOW));
    livesteer_attach(nullptr, nullptr, 0, nullptr);
    livesteer_parameters("job", "", 0, nullptr, nullptr);
    livesteer_callback dredge = [](void *) -> int64_t {
        Guard guard;
        has_run = true;
        return read_depth();
    };
    livesteer_command("job", "dredge", nullptr, nullptr, dredge, nullptr, nullptr);
    for (int step = 1; !has_run; step++) usleep(20000), livesteer_apply(step, step), livesteer_publish(step, step);
    std::fclose(std::fopen(is_released ? FOLDER "/released" : FOLDER "/held", "w"));
    livesteer_close();
}
"""
READER = "#include <livesteer.h>\nint64_t read_depth() { double depth = 0; return CALL + depth; }"


@pytest.mark.parametrize(
    ("call", "options", "left"),
    [
        ('livesteer_get(LIVESTEER_ARGUMENTS, "depth", &depth)', [], "released"),
        ('livesteer_given("job", "depth")', ["-DLIVESTEER_CHECK_ERRORS"], "released"),
        ('livesteer_get(LIVESTEER_ARGUMENTS, "depth", &depth)', ["-fno-exceptions"], "held"),
    ],
)
def test_its_destructors_run_if_it_has_exceptions_and_the_command_fails(start_cluster, tmp_path, call, options, left):
    """The call is in another file than the callback, and a plugin with the header has come and gone."""
    (tmp_path / "guarded.cpp").write_text(SOURCE)
    (tmp_path / "reader.cpp").write_text(READER.replace("CALL", call))
    (tmp_path / "plugin.cpp").write_text("#include <livesteer.h>")
    flags = "-std=c++11", "-Wextra", *STRICT, f'-DFOLDER="{tmp_path}"', *config("--cflags", "--libs")
    run("c++", "-shared", "-fPIC", "plugin.cpp", *flags, "-o", "plugin.so", cwd=tmp_path)
    run("c++", "guarded.cpp", "reader.cpp", *options, *flags, "-ldl", "-o", "guarded", cwd=tmp_path)
    cluster = start_cluster(command=[tmp_path / "guarded"], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as client:
        outcome = client["job"].command("dredge").wait()
    cluster.wait_simulation()
    assert outcome.status == "failed" and "depth" in outcome.error
    assert [it for it in ("held", "released") if (tmp_path / it).exists()] == [left]


GUARDED = """
#include <livesteer.h>
#include <exception>
#include <unistd.h>
static int calls;
static int64_t dredge(void *) HOW
int main() {
    auto own = std::get_terminate();
    livesteer_attach(nullptr, nullptr, 0, nullptr);
    livesteer_parameters("job", "", 0, nullptr, nullptr);
    livesteer_command("job", "dredge", nullptr, nullptr, dredge, nullptr, nullptr);
    for (int step = 1; calls < 2; step++) usleep(20000), livesteer_apply(step, step), livesteer_publish(step, step);
    livesteer_close();
    return own != std::get_terminate();
}
"""
READ = 'double depth; calls++; livesteer_get(LIVESTEER_ARGUMENTS, "depth", &depth);'


@pytest.mark.parametrize("how", ["noexcept { READ return 1; }", "{ try { READ } catch (...) {} return 1; }"])
def test_the_command_fails_and_the_job_goes_on_if_the_exception_cannot_pass(start_cluster, tmp_path, how):
    (tmp_path / "guarded.cpp").write_text(GUARDED.replace("HOW", how).replace("READ", READ))
    run("c++", "guarded.cpp", "-std=c++11", "-Wextra", *STRICT, *config(), "-o", "guarded", cwd=tmp_path)
    cluster = start_cluster(command=[tmp_path / "guarded"], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=20) as client:
        for _ in range(2):
            outcome = client["job"].command("dredge").wait()
            assert outcome.status == "failed" and "depth" in outcome.error
    cluster.wait_simulation()
