"""The port example: in Rust, in Python, and both on one cluster."""

import sys
from pathlib import Path

import port_planning
import pytest
from conftest import Spawn, read_line, rust_example
from local_cluster import write_cluster_file
from port_planning import BERTHS, CHILLED, CONTAINERS_A_SHIP, DRY, YARD

from harbor import Harbor


def planner(language: str) -> list[object]:
    return [rust_example("port_planning")] if language == "rust" else [sys.executable, port_planning.__file__]


@pytest.mark.parametrize("language", ["rust", "python"])
def test_a_planner_alone_moves_all_its_containers(spawn: Spawn, language: str) -> None:
    process = spawn(*planner(language))
    lines = process.communicate()[0].splitlines()
    assert process.returncode == 0 and len(lines) == 7 and lines[-1].startswith("done: 12 containers")


@pytest.mark.parametrize(
    "ships, cranes",
    [((8, 8), (2, 2)), ((8, 0), (0, 2)), ((0, 8), (2, 0))],
    ids=["both do both", "Python unloads Rust's ships", "Rust unloads Python's ships"],
)
def test_rust_and_python_plan_one_port(
    spawn: Spawn, tmp_path: Path, ships: tuple[int, int], cranes: tuple[int, int]
) -> None:
    file = write_cluster_file(tmp_path, 3)
    planners = [
        spawn(*planner(name), file, id, ships[id], cranes[id]) for id, name in enumerate(["rust", "python"])
    ]
    with Harbor.start(file, 2) as node:
        node.wait_until_serving(120)
        for process, count in zip(planners, ships):
            assert all("was unloaded at berth:" in read_line(process) for _ in range(count))
            assert read_line(process).startswith("done")
        assert node.atomically(lambda tx: [tx.get(berth) for berth in BERTHS.values()]) == [None, None]
        assert node.atomically(lambda tx: CHILLED.is_empty(tx) and DRY.is_empty(tx))
        yard = node.atomically(YARD.range)
        names = [f"ship:{id}.{number}" for id, count in enumerate(ships) for number in range(count)]
        assert [key for key, _ in yard] == sorted(
            (8 + n, name, n) for name in names for n in range(CONTAINERS_A_SHIP)
        )
        assert {crane for _, crane in yard} <= {f"crane:{id}.{n}" for id in (0, 1) for n in range(cranes[id])}
        for process in planners:
            process.communicate()
            assert process.returncode == 0
