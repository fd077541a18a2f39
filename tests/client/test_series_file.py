from __future__ import annotations

import pytest

from livesteer import BadRequest
from livesteer.client.series_file import read_series


def read(tmp_path, text, columns=(), decimal=None):
    (path := tmp_path / "series.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    return read_series(path, "inflow", columns, decimal)


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("0,-0.5\n1200,1500.25", {}),
        ('\ufeffRiver Parrett,\r\n,\r\n"t (s)","Q [m3/s]"\r\n0,-0.5\r\n\r\n"1,200","1,500.25"\r\n,\r\n', {}),
        ("sep=;\nZeit;Abfluss\n0;\u22120,5\n1.200;1.500,25\n", {}),
        ("# gauge 7\n   0   -5e-1\n1200  1500.25\n", {}),
        ("\tt\tq\r\t0\t-,5\r\t1 200\t1500,25\r", {}),
        ("q,Time (s),note\n-0.5,0,dry\n1500.25,1200,\n", {}),
        ("inflow,site,time\n-0.5,7,0\n1500.25,7,1200\n", {}),
        ("inflow,time\nm3/s,s\n-0.5,0\n1500.25,1200\n", {}),
        ("q,time_s\n-0.5,0\n1500.25,1200\n", {}),
        ("Flow,Seconds\n-0.5,0\n1500.25,1200\n", {}),
        ("Parrett,upper gauge\nh,t\n-0.5,0\n1500.25,1200\n", {}),
        ("site,q,t\n,(m3/s),(s)\n7,-0.5,0\n7,1500.25,1200\n", {"columns": ("t", "q")}),
        ("site,q,t\nA,-0.5,0\nA,1500.25,1200\n", {"columns": ("t", "2")}),
    ],
)
def test_a_series_is_read_however_it_was_saved(tmp_path, text, options):
    assert [it.numbers for it in read(tmp_path, text, **options)] == [[0, 1200], [-0.5, 1500.25]]


def test_headings_give_units_and_an_option_settles_a_doubt(tmp_path):
    assert read(tmp_path, "t (h);Q [m3/s]\n0;1,234\n", decimal=",") == [([0], "h"), ([1.234], "m3/s")]


@pytest.mark.parametrize(
    ("headings", "units"),
    [
        ("time,inflow\nh,m3/s", ["h", "m3/s"]),
        ("Elapsed,Q\n[min],[l/s]", ["min", "l/s"]),
        ("time,inflow\n,cfs", ["", "cfs"]),
        ("time_h,Q_m3/s", ["h", "m3/s"]),
        ("Hours,Flow cfs", ["hours", "cfs"]),
        ("t/d,Q_min", ["d", ""]),
        ("Parrett,upper gauge\nt,h", ["", ""]),
    ],
)
def test_a_unit_is_found_wherever_the_headings_state_it(tmp_path, headings, units):
    assert [it.unit for it in read(tmp_path, f"{headings}\n0,1\n")] == units


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "no row of numbers"),
        ("0;1,234\n", "two ways"),
        ("0;1.234\n", "two ways"),
        ("t,q\n0,1\n5,\n", "line 3"),
        ("t,q\n0,1\n#REF!,2\n", "line 3"),
        ("t,q\n0,n/a\n5,1\n", "line 2"),
        ("t,q\n2024-01-01 00:00,1\n", "line 2"),
        ("0,1,5\n", "--columns"),
        ("t,q\n0,1,5\n", "line 2 has more numbers"),
        ("time,inflow\n0,33\n600,34,5\n", "line 3 has more numbers"),
        ("0,1\n".encode("utf-16"), "not UTF-8"),
    ],
)
def test_what_is_in_doubt_is_refused_with_its_cause(tmp_path, text, complaint):
    with pytest.raises(BadRequest, match=complaint):
        read(tmp_path, text)
