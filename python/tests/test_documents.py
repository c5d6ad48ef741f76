"""The documents' examples run."""

import re
import sys
from pathlib import Path

import pytest
from conftest import Spawn


@pytest.mark.parametrize("document", ["docs/python.md", "docs/streams.md"])
def test_the_examples_run(spawn: Spawn, document: str) -> None:
    text = (Path(__file__).parents[2] / document).read_text()
    blocks = re.findall("```python\n(.*?)```", text, re.DOTALL)
    assert blocks
    assert spawn(sys.executable, "-c", "\n".join(blocks)).wait() == 0
