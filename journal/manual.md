# A short manual, and tests that keep it so

**Decision.** The manual describes only today's product, and the journal has the history. `crates/tidy` checks what of that can be checked.

## The problem
Fixing 279 bugs took the README from 1,829 words to 4,986, three fifths of them known issues. The changelog had 177 fixes to a version that nobody had run.
The headline figures were of several commits, and compared with one that a reader could not know. About 160 tests had names such as `nor_overflows_a_stack`, which say nothing when one fails alone.
Each addition had been reasonable by itself, and nothing counted them.

## Options
| Question | Chosen | Not chosen |
|---|---|---|
| Known issues | A sentence each, on a page of their own. One that loses data or answers wrongly is in the README too | All in the README: they came before the figures and the limits, and hid both |
| A bug that no design can mend, or only at too high a price | A third status, *limit*. It keeps its test, and the manual states it | Leaving it open, which hides the bugs that can be mended; or closing it, which hides the limit |
| Figures | Those of one commit, on one page. [The earlier ones](early-figures.md) are here | Marking each as "in older code", as the README had come to do |
| Tests' names | A list of first words that go on from another name | Judging whole names, which no program can. A name can still be poor |
| Long files | A list of those over 500 lines, which fails once an entry is short. Files that hold only tests are exempt | A ceiling for each, which every edit of those files would have to change |
| Bug numbers | None outside the journal, the known issues and `expect_failure`. Code may give the path of a bug's file, since a switch names its entry | |

## It grew again
A round later the README had 2,550 words, half of them 49 known issues, and its only figures were misses. The pages in `docs/` had gone from 29,600 words to 38,500, and the changelog had 3,000 more.
The test had bounded only the README's part above the issues, and each fix had added its rule to a guide.

| Question | Chosen | Not chosen |
|---|---|---|
| Which issues the README names | All that can answer wrongly or expose data, **limits too**. A test ties them, and the count of the rest, to the full list | Only open bugs. Old data that is served as the truth is no less wrong for being beyond any design |
| A server's rules and times | The guide has what a client must do, and each promise. [The Redis port's](redis-edges.md) and [the runbook's](runbook-edges.md) mechanics are here | Deleting them: tests still pin those times |
| Steps of upgrading | One page, by reader and then by release | The changelog, by release: a Python programmer had to read seventy to find twelve |
| Words | A glossary for users, and [one for the source](../crates/README.md) | One for both. *Record*, *table*, *place* and *line* each meant two things in it |
| The page of promises | Hardly cut | Its conditions are the promises, so a shorter page would promise more than is true, or less |

## A wrong guess
The manual said that data takes about three times its size in memory. Measured for the guide to sizing, a home's process took 1.7 times with values of 1,000 bytes, and 6 times with values of 30.
So the guide gives a cost for each byte and another for each object.
