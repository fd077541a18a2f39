"""For pvpython. It sets the source's properties from each line of JSON, and prints what ParaView's filters then see."""

import inspect
import json
import sys
import time
from pathlib import Path

inspect.getargspec = inspect.getfullargspec  # ParaView 5.11.0 loads no Python plugin in Python 3.11 without it.
from paraview import servermanager, simple  # noqa: E402

simple.LoadPlugin(str(Path(__file__).parents[2] / "packages/paraview/livesteer_source.py"), ns=vars(simple))
source = simple.Livesteer()
integral = simple.IntegrateVariables(Input=source)

for line in sys.argv[1:]:
    properties = json.loads(line)
    if properties == "timer":  # as the window's does
        while not source.GetClientSideObject().GetNeedsUpdate():
            time.sleep(0.01)
        source.SMProxy.MarkModified(source.SMProxy)
    elif properties == "button":
        source.Refresh()
    else:
        simple.SetProperties(source, **properties)
    integral.UpdatePipeline()
    sums = servermanager.Fetch(integral)
    seen = {name: source.FieldData[name].GetRange()[0] for name in source.FieldData.keys()}  # noqa: SIM118
    for data in (sums.GetCellData(), sums.GetPointData()):
        seen |= {it.GetName(): it.GetValue(0) for it in map(data.GetArray, range(data.GetNumberOfArrays()))}
    seen |= {name: source.PointData[name].GetRange() for name in ("id",) if source.PointData[name]}
    seen |= {"range": source.CellData["wave"].GetRange()} if source.CellData["wave"] else {}
    if source.Object == "slope" and source.CellData["f"]:
        contour = simple.Contour(simple.CellDatatoPointData(source), ContourBy=["POINTS", "f"], Isosurfaces=[4.1])
        for name, measured in (("Length", contour), ("Area", simple.MergeBlocks(source))):
            total = servermanager.Fetch(simple.IntegrateVariables(measured))
            seen[f"filtered {name}"] = total.GetCellData().GetArray(name).GetValue(0)
    print(json.dumps(seen | {"bounds": source.GetDataInformation().GetBounds()}))
