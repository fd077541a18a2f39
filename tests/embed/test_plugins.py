"""A model that a coupler loads as a shared library."""

from tests.embed.support import config, run

MODEL = "#include <livesteer.h>\nvoid go(void) { livesteer_attach(0, 0, 0, 0); livesteer_close(); }"
COUPLER = '#include <dlfcn.h>\nint main(void) { ((void (*)(void))dlsym(dlopen("./model.so", RTLD_NOW), "go"))(); }'


def test_a_plugin_that_is_opened_locally_can_attach(tmp_path):
    (tmp_path / "model.c").write_text(MODEL)
    (tmp_path / "coupler.c").write_text(COUPLER)
    run("cc", "-shared", "-fPIC", "model.c", *config("--cflags", "--libs"), "-o", "model.so", cwd=tmp_path)
    run("cc", "coupler.c", "-ldl", "-o", "coupler", cwd=tmp_path)
    assert run("./coupler", cwd=tmp_path) == ""
