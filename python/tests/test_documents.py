"""The documents' examples run."""

import re
import sys
from pathlib import Path

import pytest
from conftest import Spawn


@pytest.mark.parametrize("document", ["README.md", "docs/python.md"])
def test_the_examples_run(spawn: Spawn, document: str) -> None:
    text = (Path(__file__).parents[2] / document).read_text()
    blocks = [block for block in re.findall("```python\n(.*?)```", text, re.DOTALL) if "redis" not in block]
    assert blocks and spawn(sys.executable, "-c", "\n".join(blocks)).wait() == 0
