import pytest
import yt

from livesteer.export import yt_units


@pytest.mark.parametrize(
    ("declared", "meant"), [("m^3/s", "m**3/s"), ("m.s-1", "m/s"), ("kg m^-3", "kg/m**3"), ("degree_C", "degC")]
)
def test_the_usual_spellings_keep_their_dimensions(declared, meant):
    assert yt.units.Unit(yt_units.of_field(yt, declared)) == yt.units.Unit(meant)
