"""The example notebook runs as shipped, in a real kernel."""

from __future__ import annotations

import nbformat
from nbclient import NotebookClient

from tests.support import ROOT

NOTEBOOK = ROOT / "examples" / "notebook" / "flood.ipynb"


def test_the_notebook_watches_and_steers(start_cluster, tmp_path, monkeypatch):
    cluster = start_cluster(ranks=2, saltmarsh=["--patches", "64", "--patch-size", "16", "--work", "10"])
    monkeypatch.setenv("LIVESTEER_CONNECTION", str(cluster.connection))
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path / "ipython"))
    monkeypatch.delenv("MPLBACKEND", raising=False)
    notebook = nbformat.read(NOTEBOOK, 4)
    nbformat.validate(notebook)
    NotebookClient(notebook, timeout=180, startup_timeout=180, resources={"metadata": {"path": tmp_path}}).execute()

    shown = {cell.id: [output.get("data", {}) for output in cell.get("outputs", [])] for cell in notebook.cells}
    assert "<img" in shown["window"][0]["text/html"]
    assert "xarray.DataArray" in shown["xarray"][0]["text/plain"]
    assert all(any("image/png" in data for data in shown[name]) for name in ("map", "volume-plot"))
    with cluster.connect() as run:
        rain, stop = run.history()
        assert [rain.command.args["value"], stop.command.args["value"]] == [500, 0]
        assert rain.outcome.status == stop.outcome.status == "applied"
        assert rain.outcome.step < stop.outcome.step
