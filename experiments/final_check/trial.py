"""One run from start to end: faults in a random order, pauses, a restore, lone checkpoints, the end and a branch."""

from __future__ import annotations

import asyncio
import json
import shutil
import time
import traceback
from contextlib import AsyncExitStack
from types import SimpleNamespace as Note
from typing import Any

import numpy as np

import livesteer.aio
from experiments.final_check import world
from experiments.final_check.clients import DEFINED, RECORDS, TRACKS, WHOLE, Client, Record
from experiments.final_check.hosts import FAULTS, RECOVERY_S, Hosts, stops_ranks

REST_S = 150.0  # This is for all that follows the random faults.


class Trial:
    def __init__(self, hosts: Hosts, seed: int) -> None:
        self.hosts, self.seed, self.record = hosts, seed, Record()

    async def run(self, faults: list[tuple], faults_s: float) -> Record:
        try:
            async with AsyncExitStack() as self.stack:
                await self.await_health()
                self.owner = await self.connect(self.record)
                try:
                    async with asyncio.timeout(faults_s + REST_S):
                        await self.live(faults, time.monotonic() + faults_s)
                finally:
                    await self.read_history()
                await asyncio.wait_for(self.branch(), RECOVERY_S)
        except Exception:
            self.record.stuck = traceback.format_exc()
        for path in self.hosts.top.glob("trace-*"):
            if path.stat().st_size:
                self.record.traces[tuple(map(int, path.name.split("-")[1:]))] = np.loadtxt(path, ndmin=2)
        return self.record

    async def connect(self, record: Record) -> Client:
        run = await self.stack.enter_async_context(livesteer.aio.connect(self.hosts.folder, timeout=20))
        return Client(record, run, self.seed)

    async def live(self, faults: list[tuple], deadline: float) -> None:
        hosts, owner, run = self.hosts, self.owner, self.owner.run
        await owner.order("define", run["grid"].define(*DEFINED))
        await self.order_tracks()
        for name, (question, every) in RECORDS.items():
            await self.insist(name, run.record, name, *question, every=every)
        async with asyncio.TaskGroup() as group:
            crowd = [await self.connect(self.record) for _ in range(4)]
            tasks = [group.create_task(habit) for number, it in enumerate(crowd) for habit in it.habits(number)]
            await asyncio.sleep(3)
            for number, fault in enumerate(faults):
                if time.monotonic() < deadline:
                    await (self.injure if number % 3 else self.injure_as_an_alarm_is_due)(fault)
            await self.pause(hosts.random.choice(FAULTS[:8]))
            await self.injure(("restore",))
            await self.order_tracks()
            await self.await_checkpoint()
            (hosts.top / "kept").mkdir()
            shutil.copy(hosts.top / "checkpoint", hosts.top / "kept")
            self.undone = await self.write()
            (hosts.top / "lone").touch()
            await asyncio.sleep(0.5)
            await self.await_checkpoint()
            self.record.lone_attempt = hosts.attempt + 1
            await self.injure(("kill_rank",))
            await asyncio.sleep(2)
            (hosts.top / "stop").touch()
            assert await asyncio.to_thread(hosts.job.wait, RECOVERY_S) == 0, "the job did not end well"
            await asyncio.sleep(3)
            for task in tasks:
                task.cancel()
        self.record.last_step = (await run.status()).step
        await owner.read_tracks()
        await owner.read_series(0)

    async def order_tracks(self) -> None:
        """One that a crowded host has made too dear is ordered anew, or the last resumes would have none to keep."""
        run = self.owner.run
        listed = {it.name: it for it in await run.orders()}
        for how in [it for it in TRACKS if it not in listed or listed[it].stopped_step is not None]:
            if how in listed:
                await self.insist("forget", run.forget, how)
            await self.insist(how, run["grid"].track, how, TRACKS[how], how=how, shape=(world.SIDE, world.SIDE))

    async def await_checkpoint(self) -> None:
        before = (saved := self.hosts.top / "checkpoint").stat().st_mtime
        while saved.stat().st_mtime == before:
            await asyncio.sleep(0.1)

    async def insist(self, kind: str, call: Any, *args: Any, **named: Any) -> Note:
        while (sent := await self.owner.order(kind, call(*args, **named))).refused:
            await asyncio.sleep(0.5)
        return sent

    async def write(self) -> Note:
        while (sent := await self.owner.write()).refused:
            await self.look()
        return sent

    async def look(self, question: tuple = WHOLE) -> Note:
        while not (reply := await self.owner.ask(question)) or reply.missing:
            await asyncio.sleep(0.1)
        return reply

    async def injure(self, fault: tuple) -> None:
        self.record.faults.append(it := Note(fault=fault, stops=stops_ranks(fault), began=time.time(), ended=np.inf))
        with (self.hosts.top / "faults").open("a") as file:
            print(time.strftime("%X"), *fault, file=file)
        await asyncio.to_thread(getattr(self.hosts, fault[0]), *fault[1:])
        if fault[0] == "sever_members":
            with self.hosts.cuts:
                await asyncio.wait_for(self.write(), RECOVERY_S)
        await self.await_health()
        async with asyncio.timeout(RECOVERY_S):
            await self.look()
            await self.write()
        it.ended = time.time()
        if it.stops:
            await self.owner.read_tracks()

    async def await_health(self) -> None:
        deadline = time.monotonic() + RECOVERY_S
        while ailment := await self.ailment():
            assert time.monotonic() < deadline, ailment
            await asyncio.sleep(0.25)

    async def ailment(self) -> str:
        ended = [slot for slot, it in (self.hosts.roles | {"job": self.hosts.job}).items() if it.poll() is not None]
        assert not ended, f"these ended by themselves: {ended}"
        known = json.loads((self.hosts.folder / "connection.json").read_text())
        for url in known["gateways"]:
            try:
                async with livesteer.aio.connect(url, known["token"], timeout=2) as run:
                    it = await run.status()
            except livesteer.SteeringError as error:
                return f"{url}: {error}"
            is_whole = it.step and it.ranks_reachable == it.ranks and it.state in ("running", "paused")
            stands_on_a_slip = is_whole and it.state == "paused" and world.forgets_ghosts(it.step)
            needs = [need for need in it.needs_person if not (stands_on_a_slip and "mark one as a ghost" in need)]
            if needs or not is_whole or it.attempt != self.hosts.attempt:
                return str(it)
        return ""

    async def injure_as_an_alarm_is_due(self, fault: tuple) -> None:
        owner, run, due = self.owner, self.owner.run, (await self.look()).step + 20
        owner.call(action := owner.draft("write"), "grid", "mix")
        action.client, name = -action.tag, f"bell{action.tag}"
        options = {"above": world.AGE * due, "then": action.calls}
        armed = await self.insist("alarm", run.alarm, name, "grid", "max", {"field": "age"}, **options)
        await self.injure(fault)
        async with asyncio.timeout(RECOVERY_S):
            while not (it := (await run.alarms())[0]).index:
                await asyncio.sleep(0.2)
        facts = {name: getattr(it, name) for name in ("step", "value", "index", "steps_missed")}
        self.record.alarms.append(Note(due=max(due, armed.step), tag=action.tag, **facts))
        await self.insist("forget", run.forget, name)

    async def pause(self, fault: tuple) -> None:
        run = self.owner.run
        self.record.faults.append(it := Note(fault=("pause",), stops=True, began=time.time(), ended=np.inf))
        stands = (await self.insist("pause", run.pause, 60)).step
        await self.injure(fault)
        steps = [(await self.write()).step, (await self.look()).step]
        await self.insist("advance", run.advance, 7)
        self.record.pauses.append(Note(stands=stands, steps=steps, by=7, then=(await self.look()).step))
        await self.insist("proceed", run.proceed)
        await asyncio.sleep(1)
        it.ended = time.time()

    async def read_history(self) -> None:
        for it in await self.owner.run.history(after=0, limit=1 << 30):
            last = it.command.parts[-1] if it.command.parts and it.command.name != "alarm" else it.command
            facts = {name: getattr(it.outcome, name, None) for name in ("status", "step", "action")}
            self.record.history.append(Note(index=it.index, name=it.command.name, tag=last.args.get("value"), **facts))

    async def branch(self) -> None:
        await asyncio.to_thread(self.hosts.branch, self.hosts.top / "kept/checkpoint", self.undone.index)
        await self.await_health()
        self.owner = await self.connect(own := Record())
        while (await self.look()).index < self.undone.index + 3:
            await asyncio.sleep(0.1)
        while not own.tracks:
            await self.owner.read_tracks()
        self.record.branch = Note(skipped=self.undone.index, replies=own.replies, tracks=own.tracks)
