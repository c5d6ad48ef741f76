# 3067. The feed drops a value of an entry that names a field twice

**Status:** fixed

**Found by.** A tester of the feed, in 4d2deb90.

**How it showed.** After `XADD lifts * box MSKU1 crane north box MSKU2`, the line had `{"box": "MSKU2", "crane": "north"}`. Every record also came in the order of its names, and not in its own. A record such as `{"base64": "/w=="}` had the same JSON as the bytes that it names.

**Cause.** `feed/json.rs` built a `serde_json::Value` of each item, whose map is sorted and has each name once.

**Fix.** It writes each item straight out, and those trees are gone. An object with a name twice would still lose a value in most parsers. So such a record is a list of pairs, as one with other names than text already was. So is one that looks like a mark.
An export and `harbor get` never used the tree, and are unchanged.

**Test.** `bug_3067_an_entry_keeps_its_order_and_a_field_that_it_names_twice` in `crates/cli/tests/operate/feed.rs`.
