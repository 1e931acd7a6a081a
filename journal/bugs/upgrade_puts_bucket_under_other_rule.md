Superseded: the added rules and the step are gone, and [the raise of a stopped cluster warns instead](../old-releases.md).

# An upgrade put a bucket under another's rule

Found by an independent test.

**How it showed.** Under 0.4.0, `{db="grid"}` had a short rule, and the bucket `grid/billing` was kept for ever by the default. After the upgrade its new points were
`db="grid",rp="billing"`. They got 204 and expired after an hour, and late ones got 400.

**Cause.** Since 0.5.0 `Database.of` splits the bucket, and nothing compared the rules of the two names. The changelog first got a step for it.

**Fix** (cca36dd2). A gateway that starts at 0.4.0's format level, in a cluster with a rule on `db` or `rp`, lists the stored values of `db` that have a slash. Where the new name would be kept
for less time, it adds a rule with the old period, and logs that. It never shortens a period, or replaces a rule with that selector. Keeping the old name instead would rename the bucket a second time for those who run 0.5.0.

**Tests.** `UnfinalizedRemovalTest.aBucketThatIsRenamedKeepsItsPeriod`, which failed with the fix taken out, and `RenamedBucketsTest` for the rules.

**Cost.** One look-up at each such start. An added rule may keep more than was meant: it also covers what was written with `db=grid&rp=billing`, and for `grid/autogen` all of `grid`'s default policy.

Its first form [pinned the default](added_rule_outlasts_longer_default.md) for more series than it had to, until 83b74ad6.

**What is left,** by reading. Late points can get 400 in the moment before the rule is there. A cluster that was finalized on 0.5.0 is not looked at, nor is a bucket with no stored point, and the limit of 64 rules holds.
Tokens, queries and deletes for `grid` reach the renamed bucket, as the changelog says.
