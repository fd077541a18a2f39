from __future__ import annotations

import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livesteer import BadRequest
from livesteer.client import forcing
from livesteer.client.series_file import Cures, parse_series, read_series
from livesteer.model.spec import CommandSpec, ObjectSpec, Param


def read(tmp_path, text, columns=(), decimal=None):
    (path := tmp_path / "series.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    return read_series(path, "inflow", columns, decimal)


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("0,-0.5\n1200,1500.25", {}),
        (
            '\ufeffRiver Parrett,\r\n,\r\n"t (s)","Q [m3/s]"\r\n0,-0.5\r\n\r\n"1,200","1,500.25"\r\n,\r\n',
            {"columns": ("t", "Q")},
        ),
        ("sep=;\nZeit;Abfluss\n0;\u22120,5\n1.200;1.500,25\n", {"columns": ("Zeit", "Abfluss")}),
        ("# gauge 7\n   0   -5e-1\n1200  1500.25\n", {}),
        ("\tt\tq\r\t0\t-,5\r\t1 200\t1500,25\r", {"columns": ("t", "q")}),
        ("q,Time (s),note\n-0.5,0,dry\n1500.25,1200,\n", {"columns": ("time", "q")}),
        ("inflow,site,time\n-0.5,7,0\n1500.25,7,1200\n", {}),
        ("inflow,time\nm3/s,s\n-0.5,0\n1500.25,1200\n", {}),
        ("q,time_s\n-0.5,0\n1500.25,1200\n", {"columns": ("time_s", "q")}),
        ("Flow,Seconds\n-0.5,0\n1500.25,1200\n", {"columns": ("2", "1")}),
        ("Parrett,upper gauge\nh,t\n-0.5,0\n1500.25,1200\n", {"columns": ("t", "h")}),
        ("Station,1234\nLat,51.2,Lon,-3\ntime,inflow\n0,-0.5\n1200,1500.25\n", {}),
        ("time,inflow,note\n0,-0.5\n1200,1500.25,gate open; checked, twice\n", {}),
        ("TIME|Inflow (observed)\n0|-0.5\n# gate opened\n1200|1500.25\n", {}),
        ("Time series of inflow\ntime (s)  level (m)  inflow (m3/s)\n0  1  -0.5\n1200  2  1500.25\n", {}),
        ("# inflow,time\n-5.0e-01 0.0e+00\n1.50025e+03 1.2e+03\n", {}),
        ("Mill Bridge\n0,-0.5\n1200,1500.25\n", {}),
        ('"","time","inflow"\n"1",0,-0.5\n"2",1200,1500.25\n', {}),
        ("time,52001,52002\n0,7,-0.5\n1200,7,1500.25\n", {"columns": ("time", "52002")}),
        ("site,q,t\n,(m3/s),(s)\n7,-0.5,0\n7,1500.25,1200\n", {"columns": ("t", "q")}),
        ("site,q,t\nA,-0.5,0\nA,1500.25,1200\n", {"columns": ("t", "2")}),
    ],
)
def test_a_series_is_read_however_it_was_saved(tmp_path, text, options):
    assert [it.numbers for it in read(tmp_path, text, **options)] == [[0, 1200], [-0.5, 1500.25]]


def test_headings_give_units_and_an_option_settles_a_doubt(tmp_path):
    assert read(tmp_path, "t (h);inflow [m3/s]\n0;1,234\n", decimal=",") == [([0], "h"), ([1.234], "m3/s")]


@pytest.mark.parametrize(
    ("headings", "units"),
    [
        ("time,inflow\nh,m3/s", ["h", "m3/s"]),
        ("Elapsed,Q\n[min],[l/s]", ["min", "l/s"]),
        ("time,inflow\n,cfs", ["", "cfs"]),
        ("time_h,Q_m3/s", ["h", "m3/s"]),
        ("Hours,Flow cfs", ["Hours", "cfs"]),
        ("hours since start,flow_ft3/sec", ["hours", "ft3/sec"]),
        ("time in hours,Q_cfs_checked", ["hours", "cfs"]),
        ('days since 2024-01-01,"inflow (MGD, observed)"', ["days since 2024-01-01", "MGD"]),
        ("# time (s),inflow (cfs)", ["s", "cfs"]),
        ("# time [h] Q [l/s]", ["h", "l/s"]),
        ("# time,inflow\n# h,cfs", ["h", "cfs"]),
        ("# Units: cfs\ntime,inflow", ["", "cfs"]),
        ("time,inflow\n-,ML/d", ["", "ML/d"]),
        ("t/d,Q_min", ["d", ""]),
        ("Parrett,upper gauge\nt,h", ["", ""]),
    ],
)
def test_a_unit_is_found_wherever_the_headings_state_it(tmp_path, headings, units):
    assert [it.unit for it in read(tmp_path, f"{headings}\n0,1\n", ("1", "2"))] == units


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "no row of numbers"),
        ("0;1,234\n", "two ways"),
        ("0;1.234\n", "two ways"),
        ("t,inflow\n0,1\n5,\n", "line 3"),
        ("t,inflow\n0,1\n#REF!,2\n", "line 3"),
        ("t,inflow\n0,n/a\n5,1\n", "line 2"),
        ("t,inflow\n2024-01-01 00:00,1\n", "line 2"),
        ("0,1,5\n", "--columns"),
        ("t,inflow\n0,1,5\n", "line 2 has more numbers"),
        ("time,inflow\n0,33\n600,34,5\n", "line 3 has more numbers"),
        ("0\t1.200\n", "two ways"),
        ("stage,inflow\n0,1\n", "--columns"),
        ("time,level\n0,1\n", "--columns"),
        ("time,flow_ft3/sec\n0,1\n", "--columns"),
        ("# stage,flow\n0,1\n", "--columns"),
        ("# the flow in cfs\n0,1\n", "line 1 seems to describe"),
        ("site,time,inflow\nA,1,1\nA,2,1\nTotal,3,2\n", "no reading"),
        ("0,n/a\n5,1\n", "line 1"),
        ("time,inflow\n0,1\nNA,NA\n5,1\n", "line 3"),
        ('"time" "inflow"\n"1" 0 10\n', "line 2 has more numbers"),
        ('"time","inflow"\n"1",0,10.5\n', "line 2 has more numbers"),
        ("time inflow cfs\n0 10\n", "3 headings for 2 columns"),
        ("time inflow level\n0 10 1.5\n6 2.5\n", "line 3 has 2 cells"),
        ('time,inflow,note\n0,1,"\n5,2,\n9,3,"\n', "takes in line 3"),
        ("date,inflow\n202401010600,1\n", "holds dates"),
        ("time,inflow\n202401010600,1\n", "looks like a date"),
        ("20240101,1\n20240102,1\n", "looks like a date"),
        ("time,inflow\n1704067200,1\n", "looks like a date"),
        ("time,inflow\n0600,1\n1200,1\n", "time of day"),
        ("0,1.1\n9,-9999\n18,1.3\n", "line 2 has '-9999', which looks like a mark"),
        ("0,1.1\n9,-999.25\n18,1.3\n", "line 2 has '-999.25', which looks like a mark"),
        ("0,1.1\n9,-8888\n18,1.3\n", "line 2 has '-8888', which looks like a mark"),
        ("0,1.1\n9,-9.999000000000000e+02\n", "a mark"),
        ("0,1.1\n9,9.96921e36\n", "a mark"),
        ("0,1.1\n9,999.9\n", "a mark"),
        ("0,1\n".encode("utf-16"), "not UTF-8"),
    ],
)
def test_what_is_in_doubt_is_refused_with_its_cause(tmp_path, text, complaint):
    with pytest.raises(BadRequest, match=complaint):
        read(tmp_path, text)


@pytest.mark.parametrize("values", [(600, 999, 50), (0, 9999, 0), (-80, -99, 3), (1e20, 3e20, 0), (0, 99, 1)])
def test_a_reading_is_not_taken_for_a_mark(tmp_path, values):
    assert read(tmp_path, "".join(f"{at},{it}\n" for at, it in enumerate(values)))[1].numbers == list(values)


def test_times_that_state_their_unit_are_not_taken_for_dates(tmp_path):
    assert read(tmp_path, "time (s),inflow\n1704067200,1\n")[0] == ([1704067200], "s")


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.lists(st.integers(-5000, 5000), min_size=2, max_size=20),
    st.permutations(["Time (s)", "INFLOW [m3/s]", "level"]),
    st.sampled_from([",", ", ", ";", "\t", "|", " ", "   "]),
    st.lists(st.sampled_from(["Gauge 7", "# by Mill; 2024, 2025", "", "Station,1234", "Lat 51.2 Lon -3"]), max_size=3),
    st.none() | st.integers(0, 62),
)
def test_every_row_is_read_rightly_and_a_lacking_cell_is_refused(eighths, order, delimiter, titles, lacking):
    times, values = [60.0 * at for at in range(len(eighths))], [it / 8 for it in eighths]
    columns = {"Time (s)": times, "INFLOW [m3/s]": values, "level": values[::-1]}
    rows = [list(order), *([f"{columns[it][at]:.4f}" for it in order] for at in range(len(times)))]
    if lacking is not None:
        del rows[lacking // 3 % len(rows)][lacking % 3]
    data = "\n".join([*titles, *map(delimiter.join, rows)]).encode()
    if lacking is None:
        assert parse_series("a", data, "inflow", (), None, Cures()) == [(times, "s"), (values, "m3/s")]
    else:
        with pytest.raises(BadRequest):
            parse_series("a", data, "inflow", (), None, Cures())


@pytest.mark.parametrize(
    ("declared", "stated", "complaint"),
    [
        (("s", "m3/s"), ("Seconds", "M3/S"), ""),
        (("hours since 2024-01-01", "m3 s-1"), ("hrs", "m\u00b3/sec"), ""),
        (("", ""), ("", ""), ""),
        (("", "m3/s"), ("h", ""), "declares no time_unit"),
        (("s", ""), ("", "cfs"), "declares no unit"),
        (("s", "m3/s"), ("h", ""), "takes 's'"),
        (("s", "m3/s"), ("", "ft3/sec"), "takes 'm3/s'"),
        (("s", "mW"), ("", "MW"), "takes 'mW'"),
        (("days since 2024-01-01", ""), ("days since 2020-01-01", ""), "takes"),
    ],
)
def test_a_stated_unit_must_be_known_to_be_the_runs(declared, stated, complaint):
    params, commands = {"inflow": Param(0.0, declared[1], type="float")}, {"set": CommandSpec({}, builtin=True)}
    spec = ObjectSpec("breach", "parameters", params=params, commands=commands, time_unit=declared[0])
    with pytest.raises(BadRequest, match=complaint) if complaint else contextlib.nullcontext():
        forcing.check_units([], spec, "inflow", *stated)


@pytest.mark.parametrize("name", ["q_in", "solar_rad", "k_m", "bar"])
@pytest.mark.parametrize(("more", "unit"), [("", ""), (" (W/m2)", "W/m2"), (" observed", ""), (" cfs", "cfs")])
def test_no_part_of_a_parameters_own_name_is_a_unit(name, more, unit):
    data = f"time,{name}{more}\n0,1\n".encode()
    found = parse_series("a", data, name, ("1", "2") * (unit == "cfs"), None, Cures())[1].unit
    assert found.endswith(unit) if unit == "cfs" else found == unit


def test_in_before_a_unit_is_not_inches(tmp_path):
    assert read(tmp_path, "time,Q_in (m3/s)\n0,1\n", ("1", "2"))[1].unit == "m3/s"
    assert read(tmp_path, "time,rain_in\n0,1\n", ("1", "2"))[1].unit == "in"


@pytest.mark.parametrize("below", ["time,inflow", "# Mill Bridge", "# ----"])
@pytest.mark.parametrize(
    ("note", "units"),
    [
        ("# Time units: hours", ["hours", ""]),
        ("# Flow units: m3/s\n# time_units: s", ["s", "m3/s"]),
        ("# Units: m3/s\n# inflow_units: cfs", ["", "m3/s, cfs"]),
        ("# time: hours\n# inflow = cfs", ["hours", "cfs"]),
        ("# time (h), inflow (cfs)", ["h", "cfs"]),
        ("# time [h] inflow [cfs]", ["h", "cfs"]),
        ("# Unit hydrograph\n# Hydrologic Unit: 02070008", ["", ""]),
        ("# Year,2024\n# Inflow: 100 year flood\n# Time: 12:30", ["", ""]),
    ],
)
def test_a_note_states_the_unit_of_the_column_that_it_names(tmp_path, note, units, below):
    assert [it.unit for it in read(tmp_path, f"{note}\n{below}\n0,1\n")] == units


WORDY = [
    *("# Gauge 12. Time units: hours", "# Flow units: m3/s  Time units: hours", "# Time axis units: hours"),
    "Mill Bridge (time units: hours)",
]
HARMLESS = [
    *("Units: time (s), inflow (m3/s)", "Units: time in s, inflow in m3/s", "Units: SI", "Units: [s], [m3/s]"),
    *("Units: m3/s, hourly means", "Hydrologic Unit: Lower Parrett", "Elevation units: m", "Lag units: h"),
]


@pytest.mark.parametrize(
    ("text", "units"),
    [
        ("time,unit,inflow (m3/s)\n0,hours,1", ["hours", "m3/s"]),
        ("# Units: hours, m3/s\ntime,inflow (m3/s)\n0,1", ["hours", "m3/s"]),
        ("# Time units: s; flow units: cfs\ntime (s),inflow\n0,1", ["s", "cfs"]),
        ("time,inflow (m3/s),unit\n0,1,m3/s\n2,500,cfs", ["", "m3/s, cfs"]),
        ("# Units of time: hours\ntime,inflow\n0,1", ["hours", ""]),
        ("time,inflow\n0,1\n# Units: cfs", ["", "cfs"]),
        ("time,value,unit_of_measure\n0,1,cfs", ["", "cfs"]),
        ("time,inflow,TimeUnits,FlowUnits\n0,1,hours,cfs", ["hours", "cfs"]),
        ("# Units: seconds, m3 s-1\ntime (s),inflow (m3/s)\n0,1", ["s", "m3/s"]),
        ("# Level units: m\ntime,level,inflow (m3/s),level_unit\n0,2,1,m", ["", "m3/s"]),
        ("# Time units: hours\nDate,time,inflow,flow_obs,flow_units\nx,0,1,1,cfs", ["hours", "cfs"]),
        ("time (s),inflow,unit\n0,1,s", ["s", "s"]),
        *[(f"# {it}\ntime (s),inflow (m3/s)\n0,1", ["s", "m3/s"]) for it in HARMLESS],
        ("# Units: ft3 s-1\ntime,inflow (m3/s)\n0,1", ["", "m3/s, ft3 s-1"]),
        ("time (s),inflow (h),unit\n0,1,h", ["s", "h"]),
        ("time,inflow,unit\n0,1,-", ["", ""]),
        *[(f"{it}\ntime,inflow (m3/s)\n0,1", ["hours", "m3/s"]) for it in WORDY],
        ("# Units: cubic feet per second\ntime,inflow (m3/s)\n0,1", ["", "m3/s, cubic feet per second"]),
        ("# Units: 1000 m3/s\ntime,inflow (m3/s)\n0,1", ["", "m3/s, 1000 m3/s"]),
        ("# Units: s, m3/s\ntime,inflow\n0,1", ["s", "m3/s"]),
        ("# Community: Parrett\n# Unit hydrograph: 100 years\ntime,inflow\n0,1", ["", ""]),
    ],
)
def test_no_statement_of_a_unit_hides_another(tmp_path, text, units):
    assert [it.unit for it in read(tmp_path, text)] == units


def test_units_in_the_rows_are_read_or_refused(tmp_path):
    assert read(tmp_path, "time,time_unit,inflow,Units\n0,h,1,cfs\n1,h,2,l/s\n") == [
        ([0, 1], "h"),
        ([1, 2], "cfs, l/s"),
    ]
    with pytest.raises(BadRequest, match="--columns"):
        read(tmp_path, "0 h 10 cfs\n")


def test_the_title_of_a_time_series_is_no_heading(tmp_path):
    assert read(tmp_path, "# inflow time series\n0,1\n") == [([0], ""), ([1], "")]


@pytest.mark.parametrize(
    ("text", "columns", "series"),
    [
        ("time,Q,flag\n0,50,ok\n1,2,ok\n2,5,ok", ("1", "2"), [[0, 1, 2], [50, 2, 5]]),
        ("t,Q,flag\n0,50,ok\n2,1,ok\n3,4,ok", ("1", "2"), [[0, 2, 3], [50, 1, 4]]),
        ("MB,0,100\nMB,2,3\nMB,4,8", ("2", "3"), [[0, 2, 4], [100, 3, 8]]),
        ("t,Q,flag\n0,50,\n1,2,T\n2,5,", ("t", "2"), [[0, 1, 2], [50, 2, 5]]),
        ("t,Q,flag\n0,50,\n1,7,q\n2,5,", ("1", "Q"), [[0, 1, 2], [50, 7, 5]]),
    ],
)
def test_no_reading_is_taken_for_a_heading(tmp_path, text, columns, series):
    assert [it.numbers for it in read(tmp_path, text, columns)] == series


@pytest.mark.parametrize(
    ("above", "below", "columns"),
    [
        ("0   10\n1   12", "600\t900", ()),
        ("0;10", "600,900", ()),
        ("time,inflow\n0 10", "600,900", ()),
        ("Mill Bridge\n0 10 dry", "600,900", ()),
        ("MB 0 10", "MB,600,900", ("2", "3")),
    ],
)
def test_no_row_with_another_delimiter_is_taken_for_a_title(tmp_path, above, below, columns):
    with pytest.raises(BadRequest, match=r"line|its columns"):
        read(tmp_path, "\n".join([above, below, below.replace("600", "700"), below.replace("600", "800")]), columns)


@pytest.mark.parametrize(
    ("text", "units"),
    [
        ("Units|cfs\ntime|inflow\n0|5", ["", "cfs"]),
        ("Units cfs\ntime inflow\n0 5", ["", "cfs"]),
        ("# Unit(s): cfs\ntime,inflow\n0,5", ["", "cfs"]),
        ("time,inflow\n# ,cfs\n0,5", ["", "cfs"]),
        ("(h),(cfs)\ntime,inflow\n0,5", ["h", "cfs"]),
        ("# time inflow\n# h cfs\n# ------\n0 5", ["h", "cfs"]),
        ("time,inflow,level\n# s,m3/s,m\n0,5,1", ["s", "m3/s"]),
        ("time,inflow,level\n# s,-,m\n0,5,1", ["s", ""]),
        ("Units in m3/s\ntime,inflow\n0,5", ["", "m3/s"]),
        ("# s,m3/s,m\ntime,inflow,stage\n0,5,1", ["s", "m3/s"]),
        ("time,stage,inflow\n# ,m,cfs\n0,5,1", ["", "cfs"]),
        *[(f"{it}\ntime,inflow\n0,5", ["", ""]) for it in ("12/03/2024,", ",2023/24", "1%,", ",N/A", ",Jan/24")],
        *[(f"# {it}\ntime inflow\n0 5", ["", ""]) for it in ("01/10/2023 30/09/2024", "51.5°N 0.12°W", 'a "b')],
        (",U/S,D/S\ntime,inflow,stage\n0,5,1", ["", ""]),
        ("time\tinflow\tstage\n#\tm3/s\tm\n0\t5\t1", ["", ""]),
        ("# n/a\n# - -\ntime,inflow\n0,5", ["", ""]),
    ],
)
def test_a_line_of_nothing_but_units_is_not_passed_over(tmp_path, text, units):
    assert [it.unit for it in read(tmp_path, text)] == units


@pytest.mark.parametrize(
    ("above", "units"),
    [
        ("# Column 1: time (min)\n# Column 2: inflow (m3/s)\ntime,inflow", ["min", "m3/s"]),
        ("* COLUMN1=Time (min)\n* COLUMN2=Discharge (m3/s)", ["min", "m3/s"]),
        ("* time (h)\ntime,inflow", ["h", ""]),
        ("# Discharge [cfs]\ntime,inflow", ["", "cfs"]),
        ("Inflow hydrograph (cfs)\ntime,inflow", ["", "cfs"]),
        ("# inflow is in cfs, and time in hours.\ntime,inflow", ["hours", "cfs"]),
        ("# Return period (years): 100\n# Peak (cfs) = 3.5e4\ntime,inflow", ["", ""]),
        ("Flow in cfs\ntime,inflow", ["", "cfs"]),
        ("# Discharge, cubic feet per second\ntime,inflow", ["", "cfs"]),
        ("# Inflow in Cubic Metres per Second\ntime,inflow", ["", "m3/s"]),
        ("# Flow in litres per second\ntime,inflow", ["", "l/s"]),
        ("# Time in decimal hours\ntime,inflow", ["hours", ""]),
        ("# Flow (1000 m3/s)\ntime,inflow", ["", "1000 m3/s"]),
        ("# Flow in 1000 cubic metres per second\ntime,inflow", ["", "1000 m3/s"]),
        ("# Time in hours 0 to 24\ntime,inflow", ["hours", ""]),
        ("# TIME IN HOURS FROM START\ntime,inflow", ["HOURS", ""]),
        ("# Flood in year 2100, with its peak in hour 6\ntime,inflow", ["", ""]),
        ("# Prepared in MS Excel, for a gauge in S. Wales\ntime,inflow", ["", ""]),
        ("# Gauged in March, 20 m from the bridge in Langport\ntime,inflow", ["", ""]),
        ("# h cfs\ntime,inflow", ["h", "cfs"]),
        ("# Mill Bridge (UK), gauge(s) at datum (m), catchment (km2)\ntime,inflow", ["", ""]),
        ("# Rain interval (min), converted from the record (cfs)\ntime (s),inflow (m3/s)", ["s", "m3/s"]),
    ],
)
def test_a_unit_in_a_title_counts_for_a_column_that_states_none_and_could_have_it(above, units):
    data = f"{above}\n0,10\n10,900\n".encode()
    assert [it.unit for it in parse_series("a", data, "inflow", ("1", "2"), None, Cures(), ("s", "m3/s"))] == units


@pytest.mark.parametrize("error", ["#NV", "#N/D", "#\u0417\u041d\u0410\u0427!", "#\u00a1VALOR!", "########", '"#NV"'])
@pytest.mark.parametrize("delimiter", [",", ";", "\t"])
def test_a_spreadsheets_error_in_any_language_is_no_comment(tmp_path, error, delimiter):
    text = "time,inflow\n0,1\n{},900\n20,3\n".replace(",", delimiter)
    with pytest.raises(BadRequest, match="line 3"):
        read(tmp_path, text.format(error))
    for comment in ("#10", "# 10", "#-1", "#gauge", "# NV"):
        assert read(tmp_path, text.format(comment))[0].numbers == [0, 20]
