# A delete of the bucket `grid/west` also took the db `grid/west`

**Found by.** An independent test of deletes, rules and read routes, on real processes at d00ab12f. 0.5.0 has it too.

**How it showed.** A delete of the policy `west` of the db `grid` got 204, and a db named `grid/west` was gone with all of its policies.

**Cause.** `InfluxDelete` always added a second selector, `db=BUCKET`, for what 0.4.0 stored. Nothing tells such series from those of a db that has a slash in its name.

**Fix.** d314e274. A delete takes only the place that a write to the same bucket goes to. `Database.otherReadings` gives every other cut of the bucket, and if a point of one matches,
nothing is deleted and a 400 names those dbs. `db` and `rp` name any of them without doubt.

The finder proposed to refuse only when both places have points. Then a delete for a customer whom only the other db has would still take that db's points.
The same look found a second case: `bucket=grid/west/week` got 204 and deleted nothing of the db `grid/west`. It is refused too.

**Test.** `RemovalScopeTest.aWriteSplitsItsBucketAndADeleteTakesNoDbOfTheUnsplitName`, which fails without the fix. It replaces a test that asserted that both places go.

**Cost.** Points that 0.4.0 stored under a whole bucket's name now need a delete of their own, with `db=DB/RP`. A client of InfluxDB 2 cannot send that, so it takes `curl` or `skerry delete`.
A bucket with over 32 slashes is refused. Each delete by a bucket with a slash makes one more look-up.
