"""Decoding of replies."""

from relaymem._results import decode_recall


def test_metadata_may_have_an_integer_of_any_length() -> None:
    metadata = b'{"n":1' + b"0" * 5000 + b"}"

    recall = decode_recall([1, None, [[b"m1", 1, b"tea", [], metadata, None]]])

    assert recall.memories[0].metadata == {"n": 10**5000}
