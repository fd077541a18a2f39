from livesteer.model.catalogue import query_key
from livesteer.model.spec import ObjectSpec, Param


def test_a_parameter_in_another_unit_makes_another_object():
    def key(*declared):
        return query_key(ObjectSpec("gate", "parameters", params={"height": Param(*declared)}))

    assert key(1.0, "m") == key(2.0, "m") != key(1.0, "ft")
