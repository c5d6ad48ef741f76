# 818. Python's `Map.extend` stores a reused buffer's last contents under every key

**Status:** fixed

**Found by.** A tester of the Python package, at 370d2925.

**How it showed.** A generator filled one `bytearray` three times with data that is not UTF-8. All three entries got the last filling.

**Cause.** The codec passed the caller's own buffer on, and `extend` encodes all entries before it stores any.

**Fix.** The codec copies it.

**Elsewhere.** Every other way through the codec, for keys too, ends in an immutable scalar or in a native copy.

**Test.** `test_a_map_is_extended_with_what_a_buffer_held_each_time`.

**Cost.** One copy of such a buffer.
