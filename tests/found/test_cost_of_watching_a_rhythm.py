"""What the search for swapped arrays costs a compiled solver that nobody is watching."""

from __future__ import annotations

import pytest

from tests.embed.support import config, run

SOLVER = r"""
#include <livesteer.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { N = 1500 };

static double cpu_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

int main(void) {
    double domain[] = {0, 0, 1, 1}, *q[4], own_s = 0, steering_s = 0;
    int cells[] = {N, N}, zeros[] = {0, 0};
    const char *names[] = {"level", "salt", "heat", "dye"};
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_mesh("water", 2, domain, cells, 1, NULL, 0, "level = '', salt = '', heat = '', dye = ''", NULL);
    livesteer_set_layout("water", 1, 2, zeros, zeros, cells);
    for (int f = 0; f < 4; f++) {
        q[f] = malloc(N * N * sizeof(double));
        for (int i = 0; i < N * N; i++) q[f][i] = i % 7;
        livesteer_bind("water", names[f], LIVESTEER_FLOAT64, q[f], N * N);
    }
    for (int step = 1; step <= 120; step++) {
        double began_s = cpu_s(), dt = 1;
        for (int f = 0; f < (step % EVERY ? 1 : 4); f++)
            for (int sweep = 0; sweep < 2; sweep++)
                for (int i = N; i < N * N - N; i++)
                    q[f][i] = 0.25 * (q[f][i - 1] + q[f][i + 1] + q[f][i - N] + q[f][i + N]) + 0.001;
        double ended_s = cpu_s();
        livesteer_agree(&dt);
        livesteer_apply(step, step);
        livesteer_publish(step, step);
        if (step > 10) own_s += ended_s - began_s, steering_s += cpu_s() - ended_s;
    }
    printf("{\"added\": %g}\n", steering_s / own_s);
    return livesteer_close();
}
"""


@pytest.mark.parametrize("every", [1, 4])
def test_tracers_with_a_longer_step_keep_within_the_budget(start_cluster, tmp_path, monkeypatch, every):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    (tmp_path / "solver.c").write_text(SOLVER)
    run("cc", "-O2", f"-DEVERY={every}", "solver.c", *config(), "-o", "solver", cwd=tmp_path)
    assert start_cluster(nodes=1, command=[str(tmp_path / "solver")], wait=False).wait_simulation()["added"] < 0.05
