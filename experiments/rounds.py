"""A model of waits and messages in a tree of 1,024 nodes, for ways of spacing rounds and of resting agents.

The load is the standard one through three gateways. A node holds a square of the domain. Work takes no time, and a
hop takes 1 ms plus a random 1 ms on average. A layout that spans over 16 nodes needs a second round, as at full size.
"""

import heapq
from itertools import count

import numpy as np

from bench.workload import Grid, Load, Schedule

SIDE, GATEWAYS, SPAN_S, NODE_S, ROUND_S_MAX = 32, 3, 30.0, 2e-5, 0.01


def nodes_of(question):
    x0, y0, x1, y1 = np.array(question.box) * SIDE
    if question.kind in ("line", "probe"):
        along = np.linspace(0, question.kind == "line", 100)
        return np.unique((y0 + (y1 - y0) * along).astype(int) * SIDE + (x0 + (x1 - x0) * along).astype(int))
    return (np.arange(int(y0), int(y1) + 1)[:, None] * SIDE + np.arange(int(x0), int(x1) + 1)).ravel()


def model(queries, spacing, rest_s, later):
    random, order = np.random.default_rng(1), count()
    events = [(at, next(order), "come", (at, gateway, nodes, rounds)) for at, gateway, nodes, rounds in queries]
    heapq.heapify(events)
    sent_at, owed_s, messages = np.full(SIDE**2, -1.0), np.zeros(SIDE**2), np.zeros(SIDE**2)
    resume_at, held, waits = [0.0] * GATEWAYS, [[] for _ in range(GATEWAYS)], []

    def hop(size=None):
        return 0.001 + random.exponential(0.001, size)

    def send(now, batch, urgent):
        now += hop()
        nodes = np.unique(np.concatenate([query[2] for query in batch]))
        idle = sent_at[nodes] < now  # the others have a batch waiting, which this joins
        repaid = np.minimum(owed_s[nodes], rest_s / 4) * idle
        due = np.where(idle, np.maximum(now, sent_at[nodes] + rest_s + repaid), sent_at[nodes])
        owed_s[nodes] -= repaid
        if urgent and later != "wait":
            may = (owed_s[nodes] < rest_s) | (later != "borrow")
            owed_s[nodes] = np.minimum(owed_s[nodes] + (due - now) * may * (later != "free"), 2 * rest_s)
            due = np.where(may, now, due)
        sent_at[nodes] = due
        messages[nodes] += idle
        for began, gateway, own, rounds in batch:
            done = (sent_at[own] + hop(len(own)) + hop(len(own))).max() + hop()
            if rounds > 1:
                heapq.heappush(events, (done, next(order), "again", (began, gateway, own, 1)))
            else:
                waits.append(done - began)
        return len(nodes)

    while events:
        now, _, kind, query = heapq.heappop(events)
        gateway = query[1]
        if kind == "again":
            send(now, [query], True)
            continue
        if kind == "come":
            held[gateway].append(query)
            if now < resume_at[gateway]:
                heapq.heappush(events, (resume_at[gateway], next(order), "resume", query))
        if held[gateway] and now >= resume_at[gateway]:
            asked, held[gateway] = send(now, held[gateway], False), []
            resume_at[gateway] = now + min(NODE_S * {"tree": SIDE**2, "asked": asked, "none": 0}[spacing], ROUND_S_MAX)
    p50, p99 = np.percentile(waits, (50, 99)) * 1e3
    return f"{p50:6.1f} {p99:6.1f} {messages.mean() / SPAN_S:8.1f} {messages.max() / SPAN_S:8.1f}"


def main():
    load, queries = Load(1, SPAN_S, 0.0, command_rate=0), []
    for client in range(load.clients):
        for at, question in Schedule(load, Grid((0, 0, 1, 1), (128, 128)), client).requests():
            nodes = nodes_of(question)
            queries.append((at, client % GATEWAYS, nodes, 1 + (question.kind == "layout" and len(nodes) > 16)))
    print("rest   spacing  second round    p50    p99  messages a second to an agent: mean, most")
    for rest_s in (0.0, 0.05):
        for spacing in ("tree", "asked", "none"):
            for later in ("wait", "borrow", "repay", "free") if rest_s else ("wait",):
                print(f"{rest_s:<6} {spacing:8} {later:12}", model(queries, spacing, rest_s, later), flush=True)


if __name__ == "__main__":
    main()
