"""The manual's pages on the run's past, on expressions and on a GIS, as a researcher would type them."""

import json
import subprocess
import sys

from tests.examples.support import blocks


def test_a_researchers_pages_run_as_written(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=["--patches", "64"], budget=1, settings={"allow_pause": True})
    desk = tmp_path / "desk"
    desk.mkdir()
    (desk / "run").symlink_to(cluster.folder)
    shore = {"type": "Polygon", "coordinates": [[(1000, 1000), (5000, 1000), (1000, 5000), (1000, 1000)]]}
    feature = {"type": "Feature", "geometry": shore, "properties": {"name": "shore"}}
    (desk / "districts.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": [feature]}))
    program = "\n".join(blocks(page, "python") for page in ("how-to/history.md", "concepts/views.md", "how-to/gis.md"))
    done = subprocess.run([sys.executable, "-c", program], cwd=desk, capture_output=True, text=True)
    assert done.returncode == 0 and "town wet" in done.stdout, done.stdout + done.stderr
    assert all((desk / name).stat().st_size for name in ("peak.tif", "quay.csv", "flood.geojson"))


def test_the_page_on_kept_maps_runs_as_written(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, ranks=1, saltmarsh=["--patches", "64", "--pace-ms", "20"], budget=1)
    (tmp_path / "run").symlink_to(cluster.folder)
    live, opens, ended = blocks("how-to/results.md", "python").partition("with livesteer.open")
    shell = f'livesteer() {{ {sys.executable} -m livesteer "$@"; }}\n' + blocks("how-to/results.md", "sh")
    for argv in (
        [sys.executable, "-c", live],
        ["bash", "-ec", shell],
        [sys.executable, "-c", f"import livesteer\n{opens}{ended}"],
    ):
        done = subprocess.run(argv, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
    assert "('quay', 'bridge')" in done.stdout and (tmp_path / "tide.csv").read_text().startswith(
        "step,time,quay,bridge"
    )
