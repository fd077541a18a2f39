"""The record of a take-over, for tests that keep their run's folder and roles. The fault trials run the command."""

from __future__ import annotations

import asyncio
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from pathlib import Path

from livesteer.launch import LocalCluster
from livesteer.log import branch, chain, home
from livesteer.log.opening import etcd_store
from livesteer.log.rules import Draft
from livesteer.log.script import WholeLog
from livesteer.log.sqlite import SqliteStore
from livesteer.model.cluster import Cluster


def branch_record(log: WholeLog, wish: branch.Wish, run_id: str, whole: branch.Past | None = None) -> bytes:
    """The one that follows these records, which must have been cut as the wish needs."""
    branch.begin(draft := Draft(log.state), log.past(), wish, run_id, log.run_id, log.state.control.attempt, whole)
    return draft.record(0) or b""


async def take_over_in_place(folder: Path, cluster: Cluster, skip: Sequence[int]) -> None:
    """A lone gateway must be down, since it locks its log. Those that share an etcd may go on writing."""
    store = (
        etcd_store(cluster, 0) if cluster.log.endpoints else SqliteStore(home.log_of(folder, cluster), cluster.origin)
    )
    async with AsyncExitStack() as stack:
        stack.push_async_callback(store.close)
        while True:
            records = [it async for _, page in chain.pages(store.read, cluster.origin) for it in page]
            log = WholeLog(cluster.origin, records)
            record = branch_record(log, branch.Wish(skip, takes_over=True), cluster.run_id)
            if (await store.append(len(records) + 1, record, log.state.link))[:1] == [record]:
                return


def take_over(local: LocalCluster, skip: Sequence[int] = ()) -> None:
    """In place. A lone gateway is killed for that, and started again."""
    if is_lone := not local.cluster.log.endpoints:
        local.hold("gateway0")
    with ThreadPoolExecutor(1) as thread:  # The caller may be inside an event loop.
        thread.submit(asyncio.run, take_over_in_place(local.folder, local.cluster, skip)).result()
    if is_lone:
        local.release("gateway0")
