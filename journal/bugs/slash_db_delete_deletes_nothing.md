# A token whose db has a slash got 204 for a delete of nothing

**Found by.** An independent test of deletes, rules and read routes, on real processes at d00ab12f. 0.5.0 has it too.

**How it showed.** A token for `grid/west` deleted `bucket=grid/west/week`, as a 400 had told it to. It got 204, and every point still showed.

**Cause.** `Database.of` kept the token's db whole only if it was the whole bucket. Otherwise it cut at the first slash, so the selector asked for two dbs at once. A write refuses such parameters, and a delete did not.

**Fix.** d314e274. The bucket is cut after the token's db, for writes too. A delete whose parameters give one label two values gets 400.
See also [the bucket of an unconfined caller](slash_bucket_delete_takes_other_db.md).

**Test.** `TokenSightTest.aDbWithASlashHasPoliciesLikeAnyOther`, and the case `extra_label=db=other` of `RemovalScopeTest.aParameterThatCannotBeHonouredIsRefused`. Both fail without the fix.

**Cost.** None.
