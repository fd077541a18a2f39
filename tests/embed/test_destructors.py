"""A C++ callback in which a call fails."""

from tests.embed.support import config, run
from tests.support import unmet

SOURCE = """
#include <livesteer.h>
#include <cstdio>
#include <unistd.h>
static bool has_run, is_released;
struct Guard { ~Guard() { is_released = true; } };
int main() {
    livesteer_attach(nullptr, nullptr, 0, nullptr);
    livesteer_parameters("job", "", 0, nullptr, nullptr);
    livesteer_callback dredge = [](void *) -> int64_t {
        Guard guard;
        double depth;
        has_run = true;
        return livesteer_get(LIVESTEER_ARGUMENTS, "depth", &depth);
    };
    livesteer_command("job", "dredge", nullptr, nullptr, dredge, nullptr, nullptr);
    for (int step = 1; !has_run; step++) usleep(20000), livesteer_apply(step, step), livesteer_publish(step, step);
    std::fclose(std::fopen(is_released ? FOLDER "/released" : FOLDER "/held", "w"));
    livesteer_close();
}
"""


@unmet("bug 720: the call leaves the callback by longjmp")
def test_its_destructors_run(start_cluster, tmp_path):
    (tmp_path / "guarded.cpp").write_text(SOURCE)
    run("c++", "guarded.cpp", f'-DFOLDER="{tmp_path}"', *config("--cflags", "--libs"), "-o", "guarded", cwd=tmp_path)
    cluster = start_cluster(command=[tmp_path / "guarded"], nodes=1, ranks=1, budget=0.5)
    with cluster.connect(timeout=60) as client:
        client["job"].command("dredge").wait()
    cluster.wait_simulation()
    assert [it for it in ("held", "released") if (tmp_path / it).exists()] == ["released"]
