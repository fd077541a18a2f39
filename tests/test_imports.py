"""A test file imports nothing from another, so that each can be changed or deleted alone."""

import ast
from pathlib import Path

HERE = Path(__file__).parent


def imported(path: Path) -> set[str]:
    """The dotted name of everything that the file imports."""
    names = set()
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            names |= {f"{getattr(node, 'module', None) or ''}.{it.name}" for it in node.names}
    return names


def test_shared_helpers_are_imported_from_support_and_not_from_test_files():
    test_files = {it.stem for it in HERE.rglob("test_*.py")}
    found = [
        f"{path.relative_to(HERE)} imports {name}"
        for path in sorted(HERE.rglob("*.py"))
        for name in sorted(imported(path))
        if test_files & set(name.split("."))
    ]
    assert not found, "Move these to tests/support:\n" + "\n".join(found)
