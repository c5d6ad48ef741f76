# 3051. In Rust, times beside `OtherFields`, and local times, sort as text

**Status:** fixed

**Found by.** A tester of tables, at 4d2deb90.

**How it showed.** 12:00:00.5 came before 12:00:00, offsets were ignored, and a unique index took one instant twice. A program that had only gained `OtherFields` could not write to its table.

**Cause.** An index took a field of which the description said nothing for text. It says nothing within `flatten`, `tag` or `untagged`, and did not know a time behind `transparent`, `with` or `Local`, or in a list.

**Fix.** A probe follows the index's own path, which passes `flatten`. It tells a time by what its visitor makes. A field that stays hidden is sorted by its text's meaning. An index that is stored in the wrong order refuses the queries that meet a time, keeps its writers, and is built again by `build_indexes`. [The design](../order-of-times.md) has the costs. A field's stored byte has two more values.

**Test.** `bug_3051_each_type_sorts_as_its_values_do_wherever_it_lies` and `indexes_that_format_31_left_in_the_wrong_order_give_no_wrong_answer_and_are_built_again` in `crates/cli/tests/operate/table_order.rs`.
