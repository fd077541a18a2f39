"""A node that is far away, as behind a satellite."""

from tests.support.slow_links import SlowLinks, model, until


def test_a_link_opens_though_its_round_trips_add_up_to_a_long_silence(start_cluster):
    links = SlowLinks()
    try:
        cluster = start_cluster(nodes=2, ranks=2, mpi=True, command=model(64, 0.05), route=links.route)
        links.delay_s["agent1", ""] = 0.4
        cluster.kill("agent1")
        until(lambda: cluster.output("agent1").count("is linked to") > 1, "the new agent's link", 30)
        with cluster.connect() as run:
            until(lambda: run["water"].max("level").complete, "a whole reply")
    finally:
        links.close()
