"""The helpers that tests/system/test_backup.py shares with other tests."""

from __future__ import annotations

from livesteer.model.cluster import load_cluster


def start(site, gateways, *options):
    site.init("--budget", 0.5, "--gateway-hosts", ",".join(["127.0.0.1"] * gateways), *options)
    return start_roles(site)


def start_roles(site):
    cluster = load_cluster(site.folder)
    counts = {"log": len(cluster.log.peers), "gateway": len(cluster.gateways), "station": 1}
    roles = [
        site.role(kind, "--index", index, name=f"{kind}{index}") for kind in counts for index in range(counts[kind])
    ]
    return [*roles, site.role("agent")]


def add(job, step, run, amount):
    """While the solver stands at that step."""
    job.reach(step)
    ticket = run["water"].add("level", amount)
    job.leave(step)
    assert ticket.wait().status == "applied"
    return ticket
