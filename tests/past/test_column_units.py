from types import SimpleNamespace

from livesteer.past.stretches import stretches
from livesteer.wire import codec
from livesteer.wire.past import Due


def test_columns_whose_units_differ_have_different_forms():
    results = [codec.encode({"value": {"height": 1.0}, "units": {"height": it}}) for it in ("m", "m", "ft")]
    turns = [SimpleNamespace(attempt=1, number=at, step=at, time=0.0, index=0) for at in range(3)]
    metres, feet = stretches(1, [(turns[at], Due(at, at - 1, 1), it) for at, it in enumerate(results)])
    assert (len(metres), len(feet)) == (2, 1) and metres.form != feet.form
