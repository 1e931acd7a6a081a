# Rare polls count twice, unwarned, in a long export

**Open. Found by** an independent test of [the fix](upgraded_pair_counts_daily_polls_twice.md) that added the warning. 15,000 daily polls gave 30,000 rows of CSV over plain HTTP. 0.9.0 does the same.

**Cause.** A scan reports such polls as it ends, and by then a long export's headers have gone. Remote read's answer has no place for a warning. A bucket from before format level 7 has no note, and no longer has the copies.

**What was done.** [Short exports, `skerry export` and new rollups warn](rare_polls_lose_warning_in_rollups.md).

**What was set aside,** on paper:

- Breaking the export off. One pair of rare events, each of which one replica missed, would fail every export of its fleet, and a longer interval could hide real events.
- Searching first. That reads each pair twice in every export.
- An HTTP trailer, which few clients show.

**Test.** The script of this name, which is expected to fail. It tries only the export.
