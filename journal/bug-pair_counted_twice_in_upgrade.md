# Open: a pair is counted twice until an upgrade is finalized

**Found by** an independent test of [e830f3ce](ha-pairs-at-read-time.md), which brought it. A pair sent between the upgrade of a gateway and `--finalize`, with 3 s of skew. 8 scrapes counted as 16, and a rate of 1
read as 72,047, for good. [Its script](../testing/known-bugs/scripts/pair_counted_twice_in_upgrade.py) shows it.

**Cause.** Below format level 3 a gateway only takes the replica label off, so both replicas go into one series.

**The attempt.** With marks written from level 2 on, the script holds: a count of 8, and a rate of 1. The gateway, controller and storage node were then rolled back to 0.5.0, as the runbook allows until
finalizing. It showed three series where there was one, two of them with a label that has no name and is not UTF-8, and `sum` gave 3,000,557 for 1,000,225. By reading, it would also hash the mark, and part the copies
at a split. That breaks the rollback for every query of the pair, so it was not kept.

**Why no gateway can have it all.** Three things are asked of a write before finalizing:

1. A 204 means that the samples are stored.
2. 0.5.0 can take over what is stored, and shows the same series.
3. Each scrape counts once.

By 1, both replicas' samples are stored. 0.5.0 knows of a point only its metric, labels, time and value, and shows each. By 2, metric and labels are those of the one series, and time and value are the sender's.
So nothing stored says which replica sent a point. Then the store is the same as for one sender that scrapes twice in each interval, whose samples must all count, and no reader can meet 3 for both.

One of the three has to go. 0.5.0 gave up the first, and [lost samples in many ways](ha-pairs-at-read-time.md). Bringing its election back for the upgrade would bring those back. The attempt gave up the second. Answering one
replica with 503 until finalizing meets all three, but writers then see errors for as long as the upgrade lasts, and the gateways must agree on which. A record beside the data that only 0.6.0 reads is not ruled out by this argument,
but it would be a second log, which deletes, splits and backups would all have to follow. Neither was built.

**What users can do.** Stop one replica's remote write until finalizing, as the manual says. Since [the last write wins](bug-pair_correction_never_shows.md), nothing is doubled when it then sends its backlog.
