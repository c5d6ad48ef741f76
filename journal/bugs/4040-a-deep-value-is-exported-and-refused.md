# 4040. A value just within JSON's depth is exported, and then refused

**Status:** fixed

**Found by.** A tester of users' daily work, who saw it once.

**How it showed.** 63 maps with integer keys around a list were exported, and refused with "recursion limit exceeded".

**Cause.** The export tried the value's JSON alone, and its line is one level deeper.

**Fix.** It tries it within a list, and so writes only `stored`. Such a line of format 31 is still refused.

**Test.** `json_lines_give_the_same_data_of_every_kind` in `crates/cli/tests/operate/data/round_trips.rs`.
