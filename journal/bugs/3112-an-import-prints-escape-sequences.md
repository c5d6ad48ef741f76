# 3112. `import` prints a file's escape sequences to the terminal

**Status:** fixed

**Found by.** A tester of guards, with a script.

**How it showed.** A heading or an unknown field with `ESC [ 2 J` was printed raw. So was U+009B within JSON, by `get` and `export`.

**Cause.** Each message had to escape what it quoted, and serde's errors do not. JSON escapes only the controls below a space.

**Fix.** All that `import` and `get` print, and each line of JSON that `export` writes, passes one function that spells controls as `\u001b`. A CSV export still has its cells as they are.

**Test.** `bug_3112_no_command_prints_a_files_control_characters` in `crates/cli/tests/operate/data/files.rs`.
