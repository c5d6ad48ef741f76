# The envelope of a stored value

**Decision.** Each value has an envelope beside it, in its bucket: a kind, an expiry and a mark. The library owns it, and Redis uses it.
Plain bytes have the default envelope, which takes no room. [Typed values](typed-values.md) has the formats inside.

## The problem
The Redis layer kept a 20-byte header *inside* the value, and knew it by three magic bytes. An ordinary struct began with the same
three, and the expirer deleted it as expired. The library, for its part, was handed headers and `WATCH` placeholders as if they were data.
No test gave one side's keys to the other, but for one string.

| Option | Verdict |
|---|---|
| Escape library values that begin with the magic | Stops the deletions, but the library must still know Redis's header to hide it |
| Separate keys for Redis and the library | Safe, but they could share nothing |
| A kind byte before every value | A byte more on every object of the main job |
| **A header in the bucket's entry, announced by the bit that used to mean "hidden"** | Chosen. Plain bytes are stored exactly as before |

The header is `postcard` of (hidden, kind, expiry, mark): 4 bytes for a Rust value, and 12 for a Redis string, which had 20.
A new kind, such as a queue, is one more variant. A reader that is not meant for a kind gets an error, never its bytes.

## What it costs
One call on a `Tx`, with an 8-byte key and 100 bytes. Release build, on a 32-core Xeon loaded by other work; three runs, each a median of nine.

| | Bytes stored | `set_raw`, ns | `get_raw`, ns |
|---|--:|--:|--:|
| Before | 110 | 88, 88, 135 | 51, 51, 64 |
| At first | 110 | 96, 98, 148 | 108, 109, 123 |
| Now, with the search inlined | 110 | 84, 85, 106 | 61, 63, 75 |

We had guessed that an envelope which is not there would be free. Returning it through four calls was not, and 10 ns of that remain.
Neither call reads a clock or draws a number.

## Marks
[`WATCH` compares marks](watch.md#marks). A value of the library's had none, and was judged by its hash, which missed a change that was undone.

| Option | Verdict |
|---|---|
| Every library write draws a mark | 8 bytes and a draw on every write, for a rare watcher |
| Only `WATCH` draws marks, and every write clears them | The simplest rule, but each `WATCH` of a busy key would be a write |
| The library adds one to a mark that it finds | After a restore, the count could reach a watcher's mark again, on another value |
| **Redis writes draw a mark; library writes leave none; `WATCH` gives one to a key that has none** | Chosen. It is the rule that missing keys had already |

`WATCH` never expects "no mark", so any library write fails the `EXEC`. A key that the library makes and deletes takes its placeholder with it.
The price: the first `WATCH` after a library write logs the whole value again, even for a read-only user. It is refused if the value is
within 64 bytes of the size limit, like any other Redis write.

## Expiry
- **A library write ends the expiry,** as `SET` does. Had it been kept, an acknowledged write would vanish for a reason that the library's user cannot see.
- A read looks at the clock only if the key has an expiry, and once in a run, so that a key cannot vanish between two reads.
- A run that meets an expired key deletes it, even if the body then fails. Otherwise a node with a slower clock would show it again.
  A scan of the library's cannot write, and only leaves the key out.
- A backup has every key with its expiry, past or not, but no placeholders and no marks.
  Otherwise a `WATCH` from before the backup would not notice writes that the restore has undone.
