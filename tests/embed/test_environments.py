"""A compiled solver uses the Python that it was built with, whatever a site's modules have put in its environment."""

import os
import shlex
import shutil
import sys
import sysconfig
from pathlib import Path

import pytest

import livesteer
from tests.embed.support import config, run

SOLVER = """
#include <livesteer.h>
#include <stdio.h>
int main(int count, char **words) {
    double gain;
    livesteer_attach(NULL, NULL, 0, NULL);
    livesteer_parameters("job", "gain = {default = 2.5}", 0, NULL, NULL);
    if (count > 1) livesteer_view("job", "own", words[1]);
    livesteer_apply_last(1, 1);
    livesteer_get("job", "gain", &gain);
    livesteer_publish(1, 1);
    livesteer_close();
    printf("%g", gain);
}
"""
VIEW = "from livesteer import View\nprint(end='own ', flush=True)\nclass Own(View): pass"


@pytest.fixture(autouse=True)
def checked(monkeypatch):
    """Otherwise a run that nobody steers starts no Python."""
    monkeypatch.setenv("LIVESTEER_CHECK", "1")


@pytest.fixture
def build(tmp_path):
    def build():
        (tmp_path / "solver.c").write_text(SOLVER)
        run("cc", "solver.c", *config(), "-o", "solver", cwd=tmp_path)

    return build


def package(folder, name, text):
    (folder / name).mkdir(parents=True)
    (folder / f"{name}-1.dist-info").mkdir()
    (folder / name / "__init__.py").write_text(text)
    return str(folder)


def test_another_pythons_home_is_ignored(tmp_path, build):
    build()
    (tmp_path / "other/lib/python3.9").mkdir(parents=True)
    assert run("./solver", cwd=tmp_path, PYTHONHOME=str(tmp_path / "other")) == "2.5"


@pytest.mark.parametrize("name", ["numpy", "encodings", "livesteer"])
def test_the_path_adds_views_and_replaces_no_package(tmp_path, build, name):
    build()
    other = package(tmp_path / "other", name, "raise ImportError('this is for another Python')")
    package(tmp_path / "other", "own_views", VIEW)
    assert run("./solver", "own_views:Own", cwd=tmp_path, PYTHONPATH=other) == "own 2.5"


def test_packages_that_were_on_the_path_at_the_build_stay_first(tmp_path, build, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", package(tmp_path / "module", "pytest", VIEW))
        build()
    assert run("./solver", "pytest:Own", cwd=tmp_path) == "own 2.5"


def test_a_missing_environment_is_named_at_the_start_and_the_path_can_stand_in_for_it(tmp_path):
    run(sys.executable, "-m", "venv", "--without-pip", "gone", cwd=tmp_path)
    packages = os.pathsep.join([sysconfig.get_path("purelib"), str(Path(livesteer.__file__).parents[1])])
    (next(tmp_path.glob("gone/lib/*/site-packages")) / "ours.pth").write_text(packages.replace(os.pathsep, "\n"))
    (tmp_path / "solver.c").write_text(SOLVER)
    flags = run("gone/bin/python", "-m", "livesteer", "config", cwd=tmp_path)
    run("cc", "solver.c", *shlex.split(flags), "-o", "solver", cwd=tmp_path)
    shutil.rmtree(tmp_path / "gone")
    with pytest.raises(AssertionError, match=r"solver.c:6: .*gone/bin/python.* restore it or build again"):
        run("./solver", cwd=tmp_path, PYTHONPATH="")
    assert run("./solver", cwd=tmp_path, PYTHONPATH=packages) == "2.5"
