"""A ParaView plugin: Sources > Livesteer shows an object of a running simulation, all from one step, and refreshes.

It reads gathers over HTTP, so it needs only what ParaView's Python has, which may be as old as 3.9.
docs/how-to/paraview.md says how to use it.
"""

import base64
import hashlib
import http.client
import io
import json
import os
import re
import socket
import ssl
import sys
import tarfile
import time
from contextlib import closing
from pathlib import Path
from urllib.parse import quote, urlencode, urlsplit

import numpy as np
from paraview.util.vtkAlgorithm import VTKPythonAlgorithmBase, smdomain, smhint, smproperty, smproxy
from vtkmodules import vtkCommonDataModel as model
from vtkmodules.util.numpy_support import numpy_to_vtk, numpy_to_vtkIdTypeArray
from vtkmodules.vtkCommonCore import vtkPoints
from vtkmodules.vtkFiltersCore import vtkThreshold

TIMEOUT_S = 30  # while nothing makes progress
BOXES_MAX = 100_000  # ParaView stands still for 20 s to take so many.
_DIAL_S = 3
_IDLE_FACTOR = 2  # ParaView stands still during a refresh, so the next waits this many times as long as that took.
# As in livesteer/wire/public.py: a token starts with a hash of the certificate that gateways show under this name.
_PINNED_NAME, _TOKEN = "pinned.livesteer.invalid", re.compile(r"ls_([A-Za-z0-9_-]{24})[A-Za-z0-9_-]{32}")
_SHOWN = "is shown"  # No field or expression has this name.


class Refused(Exception):
    """Its text is for the user."""


_TROUBLES = (Refused, OSError, http.client.HTTPException, tarfile.TarError)


class Run:
    """The gateways of a connection file. The token goes only over TLS, to one that has proved itself."""

    def __init__(self, path):
        path = Path(path).expanduser()
        path = path / "connection.json" if path.is_dir() else path
        try:
            known = json.loads(path.read_bytes())
            self._urls = [urlsplit(it) for it in known["gateways"]]
            self._token = (known.get("token") or os.environ.get("LIVESTEER_TOKEN", "")).strip()
            self._ca = str(path.parent / known["ca"]) if known.get("ca") else None
        except (OSError, ValueError, LookupError, TypeError, AttributeError) as error:
            raise Refused(f"Connection must name a run's connection.json, and {path} is none: {error!r}") from None
        if not (match := _TOKEN.fullmatch(self._token)):
            raise Refused(f"{path} has no token of this release; `livesteer token add NAME --out FILE` makes one")
        self._pin = match[1]

    def get(self, path, **query):
        """An open response, from the first gateway that can be reached."""
        troubles = []
        for url in self._urls:
            try:
                with closing(self._dial(url)) as stream:
                    connection = http.client.HTTPConnection(url.hostname, url.port)
                    connection.sock = stream
                    headers = {"Authorization": f"Bearer {self._token}", "Connection": "close"}
                    target = f"{path}?{urlencode({'timeout': TIMEOUT_S, **query}, doseq=True)}"
                    connection.request("GET", target, headers=headers)
                    response = connection.getresponse()
            except (OSError, ValueError, http.client.HTTPException) as error:
                troubles.append(f"{url.netloc}: {error}")
                continue
            if response.status != 200:
                with response:
                    is_json = response.headers.get_content_type() == "application/json"
                    raise Refused(json.load(response)["message"] if is_json else f"HTTP status {response.status}")
            return response
        raise Refused(f"no gateway can be reached ({'; '.join(troubles)})")

    def json(self, path):
        with self.get(path) as response:
            return json.load(response)

    def _dial(self, url):
        is_pinned = url.scheme != "https"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT) if is_pinned else ssl.create_default_context(cafile=self._ca)
        if is_pinned:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE  # The pin is stricter than either.
        with socket.create_connection((url.hostname, url.port or (80 if is_pinned else 443)), _DIAL_S) as plain:
            stream = context.wrap_socket(plain, server_hostname=_PINNED_NAME if is_pinned else url.hostname)
        digest = hashlib.sha256(stream.getpeercert(binary_form=True)).digest()
        if is_pinned and base64.urlsafe_b64encode(digest[:18]).decode() != self._pin:
            stream.close()
            raise ConnectionError("the token was not made for what is listening there, so it has not been sent")
        stream.settimeout(2 * TIMEOUT_S)
        return stream


def gather(run, name, fields, options, bytes_max):
    """What gather.json says, the table of items, and each field's values by item."""
    arrays = {}
    with run.get(f"/api/objects/{quote(name, safe='')}/gather", field=fields, **options) as response:
        if (size := int(response.headers["Livesteer-Bytes"])) > bytes_max:
            raise Refused(f"this takes {size / 1e6:,.0f} MB; lower Max Level, give a Region, or raise Max Megabytes")
        with tarfile.open(fileobj=response, mode="r|", bufsize=1 << 16) as tar:
            for member in tar:
                data = tar.extractfile(member).read()
                if member.name == "error.txt":
                    raise Refused(data.decode())
                if member.name == "gather.json":
                    table = np.concatenate(arrays.pop("patches")) if arrays else []
                    return json.loads(data), table, dict(zip(fields, arrays.values()))
                arrays.setdefault(member.name.partition(".")[2][:-4], []).append(np.load(io.BytesIO(data)))
    raise Refused("the gather was cut short")


def add(data, name, values):
    """It is copied, since VTK takes quadratic time to keep track of many arrays that it has borrowed."""
    values = values.astype({"b1": "u1", "f2": "f4"}.get(values.dtype.str[1:], values.dtype), copy=False)
    array = numpy_to_vtk(np.ascontiguousarray(values), deep=True)
    array.SetName(name)
    data.AddArray(array)


def boxes(facts, table, values):
    """Each level's name and grids. A cell is left out if a finer box holds its centre, or if all fields lack it."""
    spec, (low, high) = facts["object"], np.reshape(facts["object"]["domain"], (2, -1))
    if facts.get("staggered"):
        raise Refused("ParaView has no place for values on faces, edges or vertices of boxes; choose fields in cells")
    if len(table) > BOXES_MAX:
        raise Refused(
            f"this has {len(table):,} boxes, and {BOXES_MAX:,} are the most; lower Max Level or give a Region"
        )
    dim, ratio = len(low), spec["ratio"]
    ratios = [ratio] * (spec["levels"] - 1) if isinstance(ratio, int) else ratio
    refinement = np.cumprod([np.broadcast_to(it, dim) for it in (1, *ratios)], 0, np.int64)
    cells = {name: [patch for chunk in chunks for patch in chunk] for name, chunks in values.items()}
    by_level = np.argsort(table["level"], kind="stable")
    for level in np.unique(table["level"]).tolist():
        spacing, grids = (high - low) / spec["cells"] / refinement[level], []
        finer = by_level[(table["level"][by_level] > level) & spec["nested"]]
        factor = refinement[table["level"][finer]] // refinement[level]
        starts, ends = [np.ascontiguousarray(-((factor // 2 - table[it][finer]) // factor).T) for it in ("lo", "hi")]
        for at in np.flatnonzero(table["level"] == level).tolist():
            lo, hi = table["lo"][at], table["hi"][at]
            is_shown = np.any([~np.isnan(patches[at]) for patches in cells.values()], 0)
            for over in np.flatnonzero(((starts < hi[:, None]) & (ends > lo[:, None])).all(0)):
                first, end = np.maximum(starts[:, over], lo), np.minimum(ends[:, over], hi)
                is_shown[tuple(map(slice, first - lo, end - lo))[::-1]] = False
            if not is_shown.any():
                continue
            grid = _grid(spec, low, spacing, refinement[level], lo, hi)
            for name, patches in cells.items():
                add(grid.GetCellData(), name, patches[at].ravel())
            grids.append(grid if is_shown.all() else _only(grid, is_shown))
        yield f"Level {level}", grids


def _only(grid, is_shown):
    """Those cells, as an unstructured grid. Contour and Merge Blocks would read cells that were only marked hidden."""
    add(grid.GetCellData(), _SHOWN, is_shown.ravel())
    choice = vtkThreshold()
    choice.SetInputData(grid)
    choice.SetInputArrayToProcess(0, 0, 0, grid.FIELD_ASSOCIATION_CELLS, _SHOWN)
    choice.SetLowerThreshold(1)
    choice.SetOutputPointsPrecision(choice.DOUBLE_PRECISION)
    choice.Update()
    choice.GetOutput().GetCellData().RemoveArray(_SHOWN)
    return choice.GetOutput()


def _grid(spec, low, spacing, refinement, lo, hi):
    """A box's geometry. Along a stretched axis, finer levels divide each cell of level 0 evenly."""
    flat = 3 - len(low)
    if spec.get("coordset"):
        grid = model.vtkRectilinearGrid()
        edges = [
            np.interp(np.arange(first, end + 1) / finer, range(len(coarsest)), coarsest)
            if coarsest
            else start + np.arange(first, end + 1) * step
            for coarsest, start, step, finer, first, end in zip(spec["coordset"], low, spacing, refinement, lo, hi)
        ]
        for axis, along in zip("XYZ", edges + [np.zeros(1)] * flat):
            getattr(grid, f"Set{axis}Coordinates")(numpy_to_vtk(along, deep=True))
    else:
        grid = model.vtkImageData()
        grid.SetOrigin((low + lo * spacing).tolist() + [0] * flat)
        grid.SetSpacing(spacing.tolist() + [1] * flat)
    grid.SetDimensions((hi - lo + 1).tolist() + [1] * flat)
    return grid


def items(facts, table, values):
    """Points, or the cells of an unstructured mesh. Each of those has four corners, and a triangle repeats its last."""
    data, points, cells = model.vtkPolyData(), vtkPoints(), model.vtkCellArray()
    if are_cells := "x" in table.dtype.names:
        positions, is_corner = np.stack([table["x"], table["y"]], -1), np.ones((len(table), 4), bool)
        is_corner[:, 3] = (positions[:, 3] != positions[:, 2]).any(1)
        positions, sizes = positions[is_corner], is_corner.sum(1)
    else:
        positions, sizes = table["position"], np.ones(len(table), int)
        add(data.GetPointData(), "id", table["id"])
    points.SetData(numpy_to_vtk(np.pad(positions, ((0, 0), (0, 3 - positions.shape[1])))))
    numbers = np.append(0, sizes.cumsum()), np.arange(len(positions))
    cells.SetData(*[numpy_to_vtkIdTypeArray(it.astype(np.int64), deep=True) for it in numbers])
    data.SetPoints(points)
    (data.SetPolys if are_cells else data.SetVerts)(cells)
    for name, chunks in values.items():
        array = np.concatenate(chunks)
        if are_cells and array.ndim == 1:
            add(data.GetCellData(), name, array)
        else:
            add(data.GetPointData(), name, array[is_corner] if are_cells else array)
    yield facts["object"]["name"], [data]


def collection(facts, table, values):
    made = model.vtkPartitionedDataSetCollection()
    parts = () if not len(table) else (boxes if "lo" in table.dtype.names else items)(facts, table, values)
    for number, (name, members) in enumerate([it for it in parts if it[1]]):
        made.SetPartitionedDataSet(number, model.vtkPartitionedDataSet())
        made.GetMetaData(number).Set(made.NAME(), name)
        for at, member in enumerate(members):
            made.SetPartition(number, at, member)
    for name in ("step", "time"):
        add(made.GetFieldData(), name, np.array([facts[name]]))
    return made


def _names(text):
    """Commas divide fields, except within an expression's brackets."""
    found, depth = [""], 0
    for letter in text:
        depth += (letter in "([") - (letter in ")]")
        found[-1:] = [found[-1], ""] if letter == "," and not depth else [found[-1] + letter]
    return [it.strip() for it in found if it.strip()]


@smproxy.source(name="Livesteer", label="Livesteer")
@smhint.xml('<LiveSource interval="250"/><RepresentationType view="RenderView" type="Surface"/>')
class Livesteer(VTKPythonAlgorithmBase):
    """An object of a running simulation, all from one step."""

    def __init__(self):
        super().__init__(nInputPorts=0, nOutputPorts=1, outputType="vtkPartitionedDataSetCollection")
        self._given = {}  # the panel's values
        self._shown = None  # the data for those, once it has been fetched
        self._position = None  # what the status said before that fetch
        self._interval_s, self._rested_at, self._trouble = 0, None, ""

    def _give(self, **values):
        self._given.update(values)
        self._shown = self._rested_at = None
        self.Modified()

    @smproperty.stringvector(name="Connection", default_values="run/connection.json")
    @smdomain.filelist()
    def SetConnection(self, path):
        self._give(path=path or "")

    @smproperty.stringvector(name="Object", default_values="")
    def SetObject(self, name):
        self._give(name=(name or "").strip())

    @smproperty.stringvector(name="Fields", default_values="")
    def SetFields(self, text):
        self._give(fields=_names(text or ""))

    @smproperty.stringvector(name="Region", default_values="")
    def SetRegion(self, text):
        self._give(region=(text or "").strip())

    @smproperty.intvector(name="MaxLevel", default_values=-1)
    def SetMaxLevel(self, level):
        self._give(max_level=level)

    @smproperty.doublevector(name="MaxMegabytes", default_values=1000)
    def SetMaxMegabytes(self, count):
        self._give(bytes_max=count * 1e6)

    @smproperty.doublevector(name="RefreshSeconds", default_values=2)
    def SetRefreshSeconds(self, interval_s):
        self._interval_s = interval_s

    @smproperty.xml('<Property name="Refresh" command="Refresh" panel_widget="command_button"/>')
    def Refresh(self):
        self._give()

    def GetNeedsUpdate(self):
        """ParaView's timer calls this. It does the fetching, so that a failure leaves the last picture."""
        if self._interval_s <= 0 or self._rested_at is None or time.monotonic() < self._rested_at + self._interval_s:
            return False
        if has_new := self._fetch():
            self.Modified()
        return has_new

    def RequestData(self, request, inputs, outputs):
        if self._shown is None:
            self._trouble = ""
            self._fetch()
        if self._shown is not None:
            model.vtkPartitionedDataSetCollection.GetData(outputs, 0).ShallowCopy(self._shown)
        return 1

    def _fetch(self):
        """Whether there is something new to show. A trouble is reported once, however long it lasts."""
        began = time.monotonic()
        try:
            run = Run(self._given["path"])
            status = run.json("/api/status")
            position = [status[it] for it in ("run_id", "attempt", "step", "applied")]
            if is_new := self._shown is None or position != self._position:
                self._shown, self._position = collection(*self._gather(run)), position
            self._trouble = ""
        except _TROUBLES as error:
            if str(error) != self._trouble:
                print(f"Livesteer: {error}", file=sys.stderr)
            is_new, self._trouble = False, str(error)
        self._rested_at = time.monotonic() + _IDLE_FACTOR * (time.monotonic() - began)
        return is_new

    def _gather(self, run):
        """By default, the first field of the first object that has any."""
        name, fields, region, level = [self._given[it] for it in ("name", "fields", "region", "max_level")]
        if not (name and fields):
            offered = {it["name"]: it["fields"] for it in run.json("/api/objects")["objects"] if it.get("fields")}
            if (name := name or next(iter(offered), "")) not in offered:
                raise Refused(f"Object must be one that has fields: {', '.join(offered) or 'there is none yet'}")
            fields = fields or list(offered[name])[:1]
        options = {**({"region": region} if region else {}), **({"max_level": level} if level >= 0 else {})}
        return gather(run, name, fields, options, self._given["bytes_max"])
