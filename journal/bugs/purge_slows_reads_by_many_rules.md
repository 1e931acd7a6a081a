# Dozens of masked rules still make reads of older time fail

Fixed since: see [lapses-as-deletes.md](../lapses-as-deletes.md).

**Found by** an independent test of [418518cc](purge_makes_old_reads_time_out.md). 3f282725 caused it.

**How it shows.** 40 or 60 rules such as `{meter=~"customer07-.*"}` are removed after their grace, and a delete is purged. A count over 400,000 series goes from 4.6 s to a 503 after 30 s. Reads of newer time are not affected.

**Cause,** by reading. Masked rules have no index, so each is tried on every value.

**What was tried.** One search of a value, shared by all the rules of a lapse. The script still timed out, and it was not kept. Nothing was profiled. Each removal may record a lapse of its own, and each lapse pays again.

**Why the masking stays.** Without it, a purge uncovered leftovers as if they were whole, which is a wrong answer.

**Test.** The script of this name.
