# A repeated flag dropped the earlier one

Found by an independent test of the operator's tools.

**How it showed.** `skerry retention 7y --match A --match B` made a rule for B alone, and A expired. `delete` with two pairs of `--start` and `--end` used the
second pair for both selectors.

**Cause.** Every command let a later flag replace an earlier one.

**Fix** (e1cf3e5b, 3b720dfe). A second value is an error. The last still counts for `--url`, `--token` and `--tls-ca`, and for nodes, `up`, `demo` and `bench`, whose
command lines scripts extend. The first form refused every repeat, and `InAndOutTest` failed: its wrapper gives a `--url` that a case then replaces, as users' wrappers will.

**Test.** `ArgumentsTest.aRepeatedFlagIsNotDropped`, which fails on 0.5.0.

**Cost.** A script that repeats a flag of another command now exits with 2.

**Left as it is.** `move 17 s2 --to s3` moves to s2. `--to` may come from a file that was written for `backup`, so the two cannot be held to agree.
