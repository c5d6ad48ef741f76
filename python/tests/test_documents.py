"""The documents' examples run."""

import re
import sys
from pathlib import Path

import pytest
from conftest import Spawn


@pytest.mark.parametrize(
    ("document", "runs"), [("README.md", 2), ("docs/python.md", 1), ("docs/streams.md", 1)]
)
def test_the_examples_run(spawn: Spawn, document: str, runs: int) -> None:
    text = (Path(__file__).parents[2] / document).read_text()
    blocks = [block for block in re.findall("```python\n(.*?)```", text, re.DOTALL) if "redis" not in block]
    assert blocks
    for _ in range(runs):
        assert spawn(sys.executable, "-c", "\n".join(blocks)).wait() == 0
