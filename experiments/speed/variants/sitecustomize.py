"""Changes the real roles into the variants, joined by +, that $LIVESTEER_VARIANT names.

Python imports this from PYTHONPATH.
"""

import math
import os


def ask_all() -> None:
    """No child is skipped on its summary."""
    from livesteer.tree.fanout import Fanout

    ask = Fanout.ask

    def everywhere(self, question, on_news):
        question.cover = None
        return ask(self, question, on_news)

    Fanout.ask = everywhere


def tick(milliseconds: str) -> None:
    """The gateway launches queries only on a tick. With 0, it launches at once even in a large tree."""
    from livesteer.gateway import queries

    tick_s, pump = float(milliseconds) / 1e3, queries.Queries._pump

    def on_the_tick(self):
        self._next_round_at = math.ceil(self._loop.time() / tick_s) * tick_s
        pump(self)

    def resume(self):
        self._pump_timer, self._next_round_at = None, 0.0
        pump(self)

    queries._ROUND_S_PER_NODE = 0.0
    if tick_s:
        queries.Queries._pump, queries.Queries._resume = on_the_tick, resume


def merge(most: str) -> None:
    """Stations merge whatever has more than this many partials, and join a window's blocks whenever they merge."""
    from livesteer.station import relay
    from livesteer.views import window

    relay.UNMERGED_MAX, window._BLOCKS_MAX = int(most), 0


def discard() -> None:
    """Agents read a window's cells and then drop them, so that nothing above them has bytes to move."""
    from livesteer.views.window import Window

    answer = Window.answer
    Window.answer = lambda self, pieces, args: ([], answer(self, pieces, args)[1])


def slack() -> None:
    """Agents on the ranks' cores run only when a rank blocks, and are charged nothing."""
    from livesteer.agent.meter import Meter

    def place(self, readers):
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))

    Meter.place = place


def aligned() -> None:
    """The gateway holds queries until a new frame is announced, so all agents work at the start of one step."""
    from livesteer.gateway import queries

    pump, changed = queries.Queries._pump, queries.Queries.picture_changed

    def after_a_frame(self):
        if self._loop.time() < getattr(self, "open_until", 0.0) or self._flights.ready:
            pump(self)
        self._keep_sweeping()

    def open_briefly(self):
        new = self._newest != (self._picture.attempt, self._picture.mark)
        changed(self)
        if new:
            self.open_until = self._loop.time() + 0.002
            pump(self)

    queries.Queries._pump, queries.Queries.picture_changed = after_a_frame, open_briefly


def visit(milliseconds: str) -> None:
    """An agent on its ranks' cores moves on after this much CPU time. With "inf" it stays where the kernel put it."""
    from livesteer.agent import cores

    cores._VISIT_S = float(milliseconds) / 1e3


def rest(milliseconds: str) -> None:
    """An agent that is short of credit has its questions held for at most this long."""
    from livesteer.agent import meter

    meter._REST_S_MAX = meter._SPARE_REST_S_MAX = float(milliseconds) / 1e3


def batched(milliseconds: str) -> None:
    """An agent always has its questions held for this long, whatever its credit."""
    from livesteer.agent.meter import Meter

    terms = Meter.terms
    Meter.terms = lambda self, readers: (0.0, float(milliseconds) / 1e3, terms(self, readers)[2])


def price(value: str) -> None:
    """No trials: an agent's time is charged at this price."""
    from livesteer.model.audit import Price

    draw, learn = Price.draw, Price.learn
    Price.draw = lambda self, odds, periods: draw(self, 0.0, periods)
    Price.learn = lambda self, *figures: learn(self, *figures[:-1], float(value))


def floor(share: str) -> None:
    """The accounts are promised this much of the budget's aim, whatever upkeep takes."""
    from livesteer.model import budget

    budget._LEFT_LEAST = float(share)


def aim(share: str) -> None:
    """The accounts aim at this share of the budget."""
    from livesteer.model import budget

    budget._AIM = float(share)


def stretch(milliseconds: str) -> None:
    """Periods lengthen by this while queries' credit is low, and by twice this for frames."""
    from livesteer.model import budget

    budget._STRETCH_S = float(milliseconds) / 1e3


def debt(milliseconds: str) -> None:
    """A batch of commands may go this much further into debt, so that a storm has fewer of them."""
    from livesteer.model.budget import Budget

    affordable = Budget.commands_affordable
    Budget.commands_affordable = lambda self, batch_s: affordable(self, batch_s + float(milliseconds) / 1e3)


def thrifty(seconds: str) -> None:
    """Gathers keep no pace of their own. In its place, their account saves for only this long while none runs."""
    from livesteer.bulk.pacing import EvenPace
    from livesteer.model.budget import Budget

    settle = Budget.settle

    def capped(self, *figures):
        settle(self, *figures)
        if not self._bulk_moves:
            self.bulk.credit_s = min(self.bulk.credit_s, self.bulk.income * float(seconds))

    Budget.settle, EvenPace.debt_s = capped, 0.0


def reno() -> None:
    """Links use Reno, in place of the kernel's own congestion control."""
    import socket

    from livesteer.wire.link import Link

    made = Link.connection_made

    def unpaced(self, transport):
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        made(self, transport)

    Link.connection_made = unpaced


def polite() -> None:
    """An agent offers its core after every answer, in case a rank has a message to pass on."""
    from livesteer.agent.answers import Answerer

    answer = Answerer.answer
    Answerer.answer = lambda self, ask: (answer(self, ask), os.sched_yield())[0]


def uncovered() -> None:
    """Agents never read a changed table. Use it with no queries, to see the most that late covers could save."""
    from livesteer.frames.reader import RankReader

    copy = RankReader._copy_contents
    RankReader._copy_contents = lambda self, head: None if head.catalogue == self._catalogue else copy(self, head)


def lavish() -> None:
    """Frames never leave a field out."""
    from livesteer.model import budget

    budget._THRIFTY_FROM = math.inf


def cached() -> None:
    """Ranks copy through their caches, with NumPy."""
    from livesteer.frames.copying import Copier

    Copier.kernels, Copier.__init__ = None, lambda self: None


def causes() -> None:
    """An agent's figures also have how often each of its handlers ran, for how long, and what it sent."""
    from collections import Counter
    from time import thread_time

    from livesteer.agent import Agent
    from livesteer.agent.cores import Cores
    from livesteer.agent.frames import NodeFrames
    from livesteer.tree import details
    from livesteer.tree.uplink import Uplink
    from livesteer.wire.link import Link

    totals, figures = Counter(), details.process_figures

    def kind(message):
        return type(message).__name__ + " about the node" * any(not it.serial for it in getattr(message, "asks", ()))

    def count(owner, name, cause):
        method = getattr(owner, name)

        def counted(self, *args, **named):
            started, what = thread_time(), cause(*args)
            result = method(self, *args, **named)
            totals[f"cpu_s {what}"] += thread_time() - started
            totals[f"times {what}"] += 1
            return result

        setattr(owner, name, counted)

    count(Agent, "_rung", lambda: "doorbell")
    count(NodeFrames, "frame", lambda *_: "within: headers and tables")
    count(NodeFrames, "summary", lambda *_: "within: summaries")
    count(Cores, "used", lambda *_: "within: changing core")
    count(Agent, "_tick", lambda: "tick")
    count(Uplink, "_check", lambda *_: "silence timer")
    count(Uplink, "_receive", lambda link, message: f"in: {kind(message)}")
    count(Link, "send", lambda message, *_: f"out: {kind(message)}")
    details.process_figures = lambda: figures() | totals


if variants := os.environ.get("LIVESTEER_VARIANT"):
    from livesteer.launch.system import ONE_THREAD

    os.environ.update(ONE_THREAD)
    for variant in variants.split("+"):
        name, *arguments = variant.split(":")
        globals()[name](*arguments)
