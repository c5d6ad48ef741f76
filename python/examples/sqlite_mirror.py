"""Keeps a SQLite copy of all keys with a prefix. Kill it at any moment: it goes on where it was.

    harbor feed --watch yard:
    python sqlite_mirror.py harbor://127.0.0.1:8379 yard: yard.db

The copy and its position change in one SQLite transaction. So the file always holds a state that the cluster has had.
"""

import json
import sqlite3
import sys
import time
from typing import Any

from harbor import Change, Edit, FeedGap, Harbor, TimedOut, Unavailable

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS progress (position TEXT);
-- Values are JSON. A queue's is the list of its items.
CREATE TABLE IF NOT EXISTS keys (key BLOB PRIMARY KEY, kind TEXT, value TEXT, expires REAL);
-- What all other collections hold. A stream's are named by their ids, such as "1700000000000-12".
CREATE TABLE IF NOT EXISTS entries (key BLOB, name, value TEXT, score REAL, PRIMARY KEY (key, name));
"""

# A splice counts in the collection's own order. An id is two numbers of up to 20 digits, so its text does not sort.
ORDERS = {
    "sorted set": "score, name",
    "stream": "instr(name, '-'), substr(name, 1, instr(name, '-')), length(name), name",
}


class MustBeginAgain(Exception):
    pass


def to_json(value: Any) -> str:
    return json.dumps(listed(value), ensure_ascii=False, default=repr)


def listed(value: Any) -> Any:
    """With a list of pairs for each `dict` whose keys JSON cannot hold."""
    if isinstance(value, dict) and not any(isinstance(name, (bytes, tuple)) for name in value):
        return {name: listed(inner) for name, inner in value.items()}
    if isinstance(value, (dict, list, tuple)):
        return [listed(inner) for inner in (value.items() if isinstance(value, dict) else value)]
    return value


def apply(db: sqlite3.Connection, change: Change[Any]) -> None:
    key, value = change.key, None
    if change.what == "read_again":
        raise MustBeginAgain
    if change.what == "cleared":
        return clear(db)
    if change.what != "edited":
        db.execute("DELETE FROM entries WHERE key = ?", [key])
    if change.what == "deleted":
        db.execute("DELETE FROM keys WHERE key = ?", [key])
        return
    if change.what == "set":
        value = to_json(change.value)
    elif change.kind == "queue":
        stored = db.execute("SELECT value FROM keys WHERE key = ?", [key]).fetchone()
        items = json.loads(stored[0]) if stored else []
        for edit in change.edits:
            start = edit.skipped if edit.end == "front" else len(items) - edit.skipped - edit.removed
            items[start : start + edit.removed] = edit.items
        value = to_json(items)
    else:
        for edit in change.edits:
            edit_entries(db, key, change.kind, edit)
    db.execute("REPLACE INTO keys VALUES (?, ?, ?, ?)", [key, change.kind, value, change.expires])


def edit_entries(db: sqlite3.Connection, key: bytes, kind: str, edit: Edit[Any]) -> None:
    name = edit.key if isinstance(edit.key, bytes) else to_json(edit.key)
    if edit.what == "remove":
        db.execute("DELETE FROM entries WHERE key = ? AND name = ?", [key, name])
    elif edit.what == "splice":
        ranked = f"SELECT rowid FROM entries WHERE key = ? ORDER BY {ORDERS[kind]} LIMIT ? OFFSET ?"
        db.execute(f"DELETE FROM entries WHERE rowid IN ({ranked})", [key, edit.removed, edit.skipped])
    else:
        value = to_json(edit.value) if edit.what == "put" else None
        db.execute("REPLACE INTO entries VALUES (?, ?, ?, ?)", [key, name, value, edit.score])


def clear(db: sqlite3.Connection) -> None:
    db.execute("DELETE FROM keys")
    db.execute("DELETE FROM entries")


def load(node: Harbor, prefix: str, db: sqlite3.Connection) -> str:
    snapshot = node.snapshot_of(prefix)
    with db:
        clear(db)
        for change in snapshot:
            apply(db, change)
        db.execute("INSERT INTO progress VALUES (?)", [snapshot.position])
    return snapshot.position


def follow(node: Harbor, prefix: str, db: sqlite3.Connection) -> None:
    stored = db.execute("SELECT position FROM progress").fetchone()
    commits = node.changes(prefix, after=stored[0] if stored else load(node, prefix, db))
    while True:
        try:
            batch = [commits.next(timeout=10), *iter(commits.next_at_hand, None)]
        except TimedOut:
            batch = []
        with db:
            for commit in batch:
                for change in commit.changes:
                    apply(db, change)
            db.execute("UPDATE progress SET position = ?", [commits.position])


def main(url: str, prefix: str, file: str) -> None:
    db = sqlite3.connect(file)
    db.executescript(SCHEMA)
    with Harbor.connect(url) as node:
        while True:
            try:
                follow(node, prefix, db)
            except (FeedGap, MustBeginAgain):
                with db:
                    db.execute("DELETE FROM progress")
            except Unavailable:
                time.sleep(1)


if __name__ == "__main__":
    main(*sys.argv[1:])
