# The promises against the manual

A review of 0.5.0 listed 17 places where the documents promised less than the brief, and 17 where they contradicted each other. This is what became of each in 0.6.0.
*Known* means that it has a line in the [known issues](../docs/known-issues.md). *Kept* means that it is still a limit, for the reason given.

## Less than the brief

| Caveat | Now |
| --- | --- |
| Two lost or old log disks; a store that loses objects; a lying node | Kept: two copies cannot outlast the loss of both. Rollbacks are exposed by witnesses, and what still slips through is known |
| A standby's 204 was not durable | Both replicas are stored. What pairs still get wrong is known |
| An idle topic takes writes on old disks; a lost manifest costs later writes | Fixed where a busy topic has the same voters, and known otherwise. Forced recovery keeps later writes |
| A client's resend can undo a correction | Kept: the protocols give a request no identity, so a resend is a write like any other |
| Nothing is atomic across regions; followers differ | Kept: the brief's batch and prefix are one region's |
| Reads wait in a replay, fail in a held region or a split without the store | The wait is the price of a right answer, and so is the hold. The split is known |
| A 504 may be stored, and a 400 partly | Kept: neither is a refusal under memory pressure, and each says so |
| Nothing fails over without a controller or the store; two log nodes within 5 s | The store and the two log nodes are known. A standby covers the controller |
| A restart with two full log disks | Fixed, but for two cases in [the manual](../docs/log.md#full-disks) that need two more faults |
| A lost zone, a flood's failover, look-ups after erasures, a stutter in a replay | Known, with no script. They have left the promises |
| Nodes that are partly cut off, overloaded, or slow beyond a third | Cut links are fixed. Kept for the rest: moving an overloaded node's regions moves its load |
| A full buffer closes all of a node's regions; a hot key cannot split | Kept: the brief allows that refusal. What one stuck region does to others is known |
| A stuck region's entries are unbounded in the log | Kept: they are acknowledged, and the only bound would be to refuse every shuffled write |
| 5M points/s within 100 ms only when grouped by site | Kept. This release did no work on speed |
| Followers show deleted points; purges miss backups and the like | Followers are fixed. A purge cannot reach what Skerry does not own, and a restore leaves erasures out or stops |
| 0.4.0 ignores `dry_run` | The command asks a path that 0.4.0 lacks. A released gateway cannot be changed |
| What can end an export; separated gateways each allow a whole limit | SIGTERM is narrowed and known. The rest is kept: each fails loudly or lets more in, and the other choice is to stop writes |

## Contradictions

| Between | Settled |
| --- | --- |
| No 4xx for a passing condition, and 400 for the limit on new series | Kept. A 503 would hold up the sender's known series behind its leak. The 400 was made right instead |
| Never lost or doubled, and standbys or held regions | Standbys are stored. A held region's points are durable |
| Whole admission, and that limit storing a part | Kept, as the first. Refusals with 503 are whole |
| No controller on the write path, and pairs | The election is gone |
| No clock in commits, and the 20 s | That rule only declines to log, and the fault model says what it needs. Pairs no longer use clocks to store |
| Light writers beside a flood, and closing at 78% | Fixed, and what is left is known |
| Slow machines are set aside, but not those short of CPU | Kept. A CPU limit that stops a process for long stretches is a stutter, which is set aside |
| 2 s, 3 to 5 s, or 5 s until a second log failure is survived | [One place](../docs/log.md#every-start-is-a-recovery) has the times. The README and runbook give their upper bound |
| No erased label in the audit, and expressions in clear | Fixed from the finalize on, and known before it |
| A delete cannot be undone, and restores | The manual names the restore |
| A backup always finishes, and 20 restarts | The manual says what a hold prevents |
| Splits and moves show no error, and their exceptions | The split's exception is known, and stands in its opening. Moves do not break exports within `--deletion-delay` |
| An exact copy, and NaN | The manual names the exception in both places |
| A `backup` token allows nothing else, and `/query` | `/query` gives any token the dbs' names and nothing else, as the manual says. A backup token can read all points anyway |
| Log nodes, or all nodes, cannot start without the store | All |
| 0.4.0's interface is only added to, and 0.5.0's removals | Those are released, with their upgrade steps |
| Throughput counts within 100 ms, and the README's figures | The README gives each p99, and the benchmarks say which miss the aim |
