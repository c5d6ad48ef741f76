"""The type hints. `mypy` checks these too, and fails if an error that is ignored below does not occur."""

import subprocess
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Any

from harbor import Harbor, Map, Object, Pending, Queue, Tx

if TYPE_CHECKING:
    from typing_extensions import assert_type

    async def hints(node: Harbor, tx: Tx) -> None:
        count, names, slots = (
            Object("count", int),
            Queue("names", str),
            Map("slots", tuple[int, str], list[int]),
        )
        assert_type(tx.get(count), int | None)
        assert_type(tx.get(count, 0), int)
        assert_type(tx.get("plain"), Any)
        assert_type(node.atomically(names.take_front), str)
        assert_type(await node.atomically_async(lambda tx: tx.or_else(names.take_front, lambda tx: "")), str)
        assert_type(node.submit(slots.first), Pending[tuple[tuple[int, str], list[int]] | None])
        assert_type(await node.submit(names.len), int)
        assert_type(next(node.follow(count)), int | None)
        assert_type(Object("count", int, upgrade_from={str: len}), Object[int])
        assert_type([entry.value async for entry in node.scan("count", int)], list[int])
        tx.set(count, "one")  # type: ignore[misc]
        names.push_back(tx, 1)  # type: ignore[arg-type]
        slots.insert(tx, 1, [])  # type: ignore[arg-type]
        node.atomically(lambda: 1)  # type: ignore[arg-type, misc]


def test_the_package_its_tests_and_its_examples_pass_mypy(tmp_path: Path) -> None:
    command = [sys.executable, "-m", "mypy", "--cache-dir", str(tmp_path)]
    subprocess.run(command, cwd=Path(__file__).parent.parent, check=True)


def test_the_installed_hints_match_the_native_module(tmp_path: Path) -> None:
    subprocess.run([sys.executable, "-m", "mypy.stubtest", "harbor._native"], cwd=tmp_path, check=True)
