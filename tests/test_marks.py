"""An expected failure is strict, and names its exception."""

import ast
from pathlib import Path


def test_no_mark_excuses_just_any_result():
    here, lax, unnamed = Path(__file__).parent, set(), set()
    for path in here.rglob("*.py"):
        text = path.read_text()
        for node in ast.walk(ast.parse(text)) if "xfail" in text else ():
            if isinstance(node, ast.Call) and getattr(node.func, "attr", "") == "xfail":
                given, name = {it.arg: ast.unparse(it.value) for it in node.keywords}, str(path.relative_to(here))
                if given.get("strict") != "True":
                    lax.add(name)
                if "raises" not in given:
                    unnamed.add(name)
    assert not unnamed
    assert not lax
