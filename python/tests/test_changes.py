"""A change does not alias the collections that it was created from."""

from array import array

from relaymem import Remember, Update


def test_changes_copy_their_collections() -> None:
    tags, vector, pages = ["food"], array("f", [1, 2]), [1]
    metadata = {"source": {"pages": pages}}
    remember = Remember("m1", "tea", tags=tags, vector=vector, metadata=metadata)
    update = Update("m1", tags=tags, vector=vector, metadata=metadata)

    tags[0], vector[0], pages[0] = "pets", 9, 9

    for change in (remember, update):
        assert (change.tags, change.vector, change.metadata) == (["food"], [1, 2], {"source": {"pages": [1]}})
