# Only the sweeper's tally ages a token, a placeholder or a script

**Decision.** Each counts for as long as it is stored. The sweeper dates it once a scan has shown it, by one stored count of the time that sweepers have measured, and deletes it a term later (`api/ageing/mod.rs`, `api/tally.rs`).

## The problem
[Bug 15](bugs/15-token-on-a-wrong-clock.md) moved tokens from wall clocks to their writers' monotonic ones. Bugs 830 to 833 showed that those are read before the commit, stand still, go back, and cannot be lent to a guest.
Placeholders and scripts still went by wall clocks (834).

## The rule
- **A date comes after the commit.** A scan shows only what is durable, and the sweeper changes only what is still as the scan showed it.
- **No span counts twice.** A sweeper counts only from its own last writing of the tally, and reads its clock while it holds that. So an old root that still sweeps does no harm.
- **Only time awake counts.** [A pause or a leap](bugs/1558-leaps-of-a-clock-shorten-tokens.md) is left out. A term is a 64th longer than promised, for a clock that runs fast.
- **A date never leaves its cluster.** Backups and restores both clear it. A date beyond the tally is given anew.
- **A placeholder or a script has two terms.** A client writes it afresh only in the second, as it did in the second half of its lease.

| Option | |
|---|---|
| Time a guest's welcome; name a clock afresh at each admission | Each mends one case of five |
| Put the date in place of the writer's stamp | A restore could no longer order two uses of a token. The stamp stays for that, and ages nothing |
| Renew a script whenever it has a date | Two writes of its text in each pass, and every node loses its copy |
| Keep the last reading in the sweeper's memory | A program that runs for a second each night would never free a token: [bug 16](bugs/16-tokens-never-expire.md) |
| Count any span on which both clocks agree | A machine that is put forward to a later snapshot moves both. Only a lone member's time down counts so, since its snapshot holds the tally too |
| **Store the date where the expiry was, beyond any clock** | No stored shape changes. Whatever earlier formats stored reads as having no date, and gets a whole term |

## Costs
- One more write for each receipt, and three for a placeholder or a script. While any is stored, the root commits once for each page that it scans.
- A token lasts up to two passes longer than its retention, now at its own node too. Time in which a cluster of several is down or paused does not count.
- A lone node that only runs for moments needs [a second commit](bugs/1431-nightly-token-outlasts-a-reboot.md) for each token.
- A placeholder that has had its time takes room until a pass finds it. It is no longer swept at once at the memory limit.
- A spilled result that 370d2925 stored within ten bytes of 1 MiB has no room for a date. Its token is forgotten, but that object stays.

## The same mistake elsewhere
| Place | Verdict |
|---|---|
| `Token::load` and `ReceiptList::read` forgot receipts without the sweeper | Deleted |
| The library's receipts of formats 26 and 27 ended by the wall clock | They are dated like any other |
| Redis's receipts of those formats, and the placeholders and scripts of 370d2925, have a Unix expiry | It holds until the first pass replaces it with a date |
| The placeholder that is a `WATCH` turn's receipt | Ages like the others. Its loss gives `UNKNOWN`, and never a second write |
| Quotas of placeholders and scripts refill by a node's monotonic clock | They decide only who waits |

## How we know
`nothing_goes_within_its_term_whatever_the_clocks_do` runs the real rule over stored bytes. Three machines write and sweep at once, commit late, and are paused, put back, rebooted and given wrong clocks.
It finds each of eight planted bugs. The sweeper's thread and its transactions are not in it: `crates/redis/tests/redis/clocks.rs` runs those.
