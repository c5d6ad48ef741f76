# 3059. A Redis client stores rows that their program cannot read

**Status:** fixed

**Found by.** A tester of tables, and one of clients, at 4d2deb90.

**How it showed.** `TABLE.SET` took a row, and each query that met it then failed. It left out a field of `int = None`; broke a rule of Pydantic's within a dataclass, a `NewType` or a validator of two fields; gave a Rust field the default at which it is skipped; or gave small letters to a type that writes capitals.

**Cause.** The description claimed more than it knew. A `null` was stored unchecked. Pydantic's rules were gathered from some of the places where they can be declared. A Rust type's `Serialize` was tried only on empty values.

**Fix.** A `null` is stored only where the type has one. A model is described from Pydantic's own schema, and any word in that which is not known to be harmless makes its part checked. A Rust type is tried without each field, and on a few more values. A part that it then skips or changes can be changed only by a program. [One case stays open](4130-skipped-default-beside-a-checked-part.md).

**Test.** `bug_3059_a_part_that_is_written_otherwise_than_it_is_read_can_only_stay_as_it_is` in `crates/harbor/src/encoding/value_type/tests.rs`, and `test_bug_3059_no_rule_of_a_model_can_be_broken` in `python/tests/test_json.py`.
