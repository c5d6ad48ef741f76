"""A call that fails, or an alternative that retries, leaves nothing behind. A value is copied when it is given."""

from collections.abc import Iterator

from harbor import Harbor, Map, Object, Queue, TooLarge, Tx


def test_an_alternative_that_retries_within_a_pop_is_undone_whole(node: Harbor) -> None:
    ships = Queue("ships", str)

    def first(tx: Tx) -> object:
        cranes = Queue("cranes", list[int], upgrade_from={int: lambda _: tx.retry()})
        return ships.pop_front(tx), cranes.pop_front(tx)

    def outer(tx: Tx) -> object:
        ships.push_back(tx, "Borealis")
        return tx.or_else(first, Tx.retry)

    node.atomically(lambda tx: ships.push_back(tx, "Aurora"))
    node.atomically(lambda tx: Queue("cranes").push_back(tx, 7))
    for alternative in first, outer:
        assert node.atomically(lambda tx: tx.or_else(alternative, lambda _: "idle")) == "idle"
        assert node.atomically(ships.range) == ["Aurora"]


def test_a_map_is_extended_with_what_a_buffer_held_each_time(node: Harbor) -> None:
    def blocks() -> Iterator[tuple[int, bytes]]:
        buffer = bytearray(b"\xff\0")
        for buffer[1] in range(3):
            yield buffer[1], buffer  # type: ignore[misc]

    file = Map("file", int, bytes)
    node.atomically(lambda tx: file.extend(tx, blocks()))
    assert node.atomically(file.range) == [(at, bytes([255, at])) for at in range(3)]


def test_a_set_with_a_lifetime_stores_both_or_neither(node: Harbor) -> None:
    chart = Object("chart", str)

    def fits(tx: Tx, size: int) -> bool:
        tx.set(chart, "old")
        try:
            tx.set(chart, "x" * size, ttl=3600)
        except TooLarge:
            assert (len(tx.get(chart, "")), tx.ttl(chart)) == (3, None)
            return False
        assert len(tx.get(chart, "")) == size and tx.ttl(chart)
        return True

    assert {node.atomically(lambda tx: fits(tx, 2**20 - spare)) for spare in range(0, 40, 4)} == {False, True}
