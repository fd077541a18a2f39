"""Two ways to keep records in SQLite, and what merging one turn of a thousand nodes costs. See journal/records.md."""

import sqlite3
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from livesteer.past import series
from livesteer.past.store import Store
from livesteer.views import batch
from livesteer.wire import api, codec
from livesteer.wire.past import Due, Parcel, Turn

RESULT = {"value": 1.5, "level": 3, "rank": 7, "position": [5000.1, 4000.2], "unit": "m"}


class Rows:
    """The loser: a row for each value."""

    def __init__(self, path):
        self.database = sqlite3.connect(path)
        self.database.executescript(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            "CREATE TABLE past (record, step, time, value, rest, PRIMARY KEY (record, step)) WITHOUT ROWID"
        )

    def add(self, steps, gauges):
        rest = codec.encode(RESULT)
        with self.database:
            rows = [(gauge, step, step / 10, 1.5, rest) for step in steps for gauge in range(gauges)]
            self.database.executemany("INSERT INTO past VALUES (?, ?, ?, ?, ?)", rows)

    def read(self):
        return len(np.array(self.database.execute("SELECT step, time, value FROM past WHERE record = 0").fetchall()))


class Turns:
    def __init__(self, path):
        self.store = Store.open(path, 1 << 40)

    def add(self, steps, gauges):
        results = dict.fromkeys(range(gauges), codec.encode(RESULT))
        self.store.take(Parcel([Turn(1, it, it, it / 10, 0, [Due(it, it - 1, 1, results)]) for it in steps]))

    def read(self):
        subject = series.Subject("", 0, 0, series.lineage_of([], 1))
        return len(series.read_series(self.store, subject, api.ReadSeries(0, ""))[0].steps)


def timed_ms(work, *args):
    began = time.perf_counter()
    work(*args)
    return 1e3 * (time.perf_counter() - began)


for kind in (Rows, Turns):
    with tempfile.TemporaryDirectory() as folder:
        day, wide = kind(Path(folder) / "day"), kind(Path(folder) / "wide")
        for first in range(0, 864_000, 8000):
            day.add(range(first, first + 8000), 1)
        read_ms = min(timed_ms(day.read) for _ in range(3))
        written = psutil.Process().io_counters().write_chars
        add_ms = np.mean([timed_ms(wide.add, [step], 1000) for step in range(1000)])
        written = (psutil.Process().io_counters().write_chars - written) / 1e6
        print(f"{kind.__name__}: a day in {read_ms:.0f} ms; 1,000 gauges take {add_ms:.1f} ms and {written:.0f} kB")

answers = b"".join(batch.record(number, None) for number in range(1000))
join_ms = min(timed_ms(batch.join, [answers] * 32) for _ in range(3))
print(f"joining 32 children's answers for 1,000 records: {join_ms:.1f} ms")
