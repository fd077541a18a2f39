"""A timeout has no words of its own, so the message must supply them."""

from livesteer.cli import client_tokens
from livesteer.model.cluster import Cluster, GatewayPlace


def test_a_revocation_says_that_a_gateway_gave_no_answer(tmp_path, monkeypatch):
    def time_out(*_):
        raise TimeoutError

    monkeypatch.setattr("livesteer.front.revocations.swap", time_out)
    cluster = Cluster("run", "secret", [GatewayPlace("127.0.0.1:1", "127.0.0.1:2")], [], [])
    assert client_tokens._tell(tmp_path, cluster, 0, "ann", {}).endswith("(no answer)")
