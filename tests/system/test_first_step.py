"""A client that is waiting when the run begins."""

import livesteer
from livesteer.rank.publishing.publisher import Publisher
from tests.support import wait_until


def test_a_step_is_never_shown_before_its_objects(start_cluster, monkeypatch):
    """The rank loses its core straight after it has finished its first frame."""
    cluster, seen, publish = start_cluster(nodes=1, ranks=1, saltmarsh=None), [], Publisher.publish
    wait_until(cluster.cluster.node_dir("node0").exists)
    with cluster.connect(timeout=60) as run:

        def publish_and_pause(*arguments):
            done = publish(*arguments)
            wait_until(lambda: run.status().step is not None)
            seen.append(list(run.objects()))
            return done

        monkeypatch.setattr(Publisher, "publish", publish_and_pause)
        with livesteer.attach(folder=cluster.folder, node="node0") as steering:
            steering.parameters("knobs", gain=livesteer.Param(0.0))
            steering.apply(1)
            steering.publish(1, 0.0)
    assert seen[0] == ["knobs"]
