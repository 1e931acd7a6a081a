# The audit kept a delete's regular expression in clear

**Found by.** The manual admitted it, and an independent test showed it on real processes.

**How it showed.** After `{customer=~"jane-doe-4711-.*"}` was purged, the audit had that text for good.

**Cause.** `AuditLine` masked only literal values and lists of them. A restore applies later erasures from their audit lines, and finds a masked value by hashing the backup's values. That cannot find a pattern.

**Fix.** eb4b0eff. The expression keeps its structure, and each run of plain text becomes `\H{LENGTH:DIGEST}`. The parser itself says where the runs are, so escapes, `\Q`, repeated letters and `(?i)` need no second reading.
A restore hashes each part of that length of each of the label's values. A run that it finds is put back, and any other becomes a class with no members.
That is exact for those values, since a run that none of them holds takes part in no match. The controller's printed rules are masked the same way.

The runs are not in the line's list of digests. 0.5.0 would take them for whole values and find none, so it would bring the erased series back, or with `!~` drop too many.
It cannot compile `\H`, so its restore stops with exit code 1 instead, as was seen with the released program.

**Test.** `AuditLineTest.aLineHoldsNoTextOfAPattern` and `RemovalTest`, which searches the store and the nodes' files after the purge, fail without the fix. `AuditLineTest.anUnmaskedPatternMatchesTheOfferedValuesAsTheOriginalDid` compares
rebuilt and original expressions, from 20,000 seeded tries. A whole restore and a `restore --match` were run on real processes after erasures by a prefix, by `(?i)` with a choice, and by `!~`. Both gave exactly the series that were left.

**What is left.**
- Whoever can read the audit can check a guess, as with any value, and a short run is quickly guessed. This cannot be avoided: a restore has only the audit and the backup, so anyone with the audit can run it on a value of their own.
- Classes such as `[Jj]`, and the runs' lengths, stay in clear.
- A delete made before format level 3 keeps its expression in clear until the finalize, since a cluster that is rolled back must be able to list it and restore by it. [A later fix](delete_before_finalize_audited_in_clear.md) masks it then.

**Cost.** A restore hashes a value once for each position and each distinct length of run, where it hashed it once. That was not measured. The audit's text has a new escape from format level 3 on, and its schema is the same.
