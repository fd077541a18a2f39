"""Clients that send all the time, and a check of what they saw against the solver's own list."""

import json
import time
from collections import Counter
from itertools import count
from pathlib import Path
from threading import Event, Thread

import numpy as np

import livesteer

VIEWS = [("book", view, {"field": field}) for field in ("age", "count") for view in ("min", "max")]


class Witness:
    def __init__(self, folder: Path) -> None:
        self.folder, self.over = folder, Event()
        self.sent, self.replies, self.errors, self.acks = {}, [], Counter(), Counter()
        self.runs = {who: livesteer.connect(folder, timeout=30) for who in ("a", "b", "large", "asker")}
        self.threads = [Thread(target=self._work, args=it, daemon=True) for it in self.runs.items()]
        for thread in self.threads:
            thread.start()

    def _work(self, who, run) -> None:
        book = None
        for number in count():
            if self.over.wait(0.4 if who == "large" else 0.03):
                return
            try:
                book = book or run["book"]
                if who == "asker":
                    self.replies.append(run.query_all(VIEWS, timeout=3))
                else:
                    self._send(who, number, book)
                self.acks[who] += 1
            except (livesteer.SteeringError, KeyError) as error:
                self.errors[who, type(error).__name__, "".join(c for c in str(error) if not c.isdigit())[:200]] += 1

    def _send(self, who, number, book) -> None:
        load = np.full(300_000, float(number)) if who == "large" else None
        self.sent[who, number] = "refused", None
        try:
            self.sent[who, number] = "acked", book.note(who, number, load, timeout=60 if who == "a" else 4)
        except livesteer.SteeringError as error:
            if getattr(error, "ticket", None):
                self.sent[who, number] = "doubt", error.ticket
            raise

    def flows(self, what: str, within_s: float = 60, only=None) -> None:
        before, began = self.acks.copy(), time.monotonic()
        while stuck := [who for who in only or self.runs if self.acks[who] < before[who] + 3]:
            assert time.monotonic() < began + within_s, f"{what}: {stuck} are stuck: {self.errors}"
            time.sleep(0.1)
        print(f"{what}: served again after {time.monotonic() - began:.1f} s", flush=True)

    def stop(self) -> None:
        self.over.set()
        for thread in self.threads:
            thread.join()
        self.told = {}
        for key, (fate, ticket) in self.sent.items():
            try:
                self.told[key] = ticket and ticket.wait(timeout=5).step
            except livesteer.SteeringError as error:
                self.errors[fate, "ticket", str(error)[:150]] += 1
                if fate == "doubt" and not getattr(error, "ticket", None):
                    self.sent[key] = "refused", None

    def check(self) -> None:
        notes = json.loads((self.folder.parent / "saved.json").read_text())["notes"]
        steps = {(who, number): step for who, number, step, _ in notes}
        print(Counter(fate for fate, _ in self.sent.values()), len(notes), "applied,", len(self.replies), "replies")
        print(*self.errors.items(), sep="\n")
        assert len(steps) == len(notes), "a command applied twice"
        for who in self.runs:
            assert (numbers := [it[1] for it in notes if it[0] == who]) == sorted(numbers)
        assert all(total == (number * 300_000 if who == "large" else None) for who, number, _, total in notes)
        for key, (fate, _) in self.sent.items():
            assert fate == "doubt" or (key in steps) == (fate == "acked"), (key, fate)
            assert self.told.get(key) in (None, steps.get(key)), key
        for replies in self.replies:
            first = replies[0]
            assert [it.value for it in replies] == [first.step] * 2 + [first.index] * 2
            if first.attempt == self.replies[-1][0].attempt:
                assert first.index == sum(step <= first.step for step in steps.values())
        print("PASSED", flush=True)
