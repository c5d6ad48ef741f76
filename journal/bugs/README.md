# Bugs

One file for each bug found since 86b2857: how it showed, its cause, the fix, its test, and what the fix cost.
