Superseded: the added rules and the step are gone, and [the raise of a stopped cluster warns instead](../old-releases.md).

# The rule that an upgrade added kept the old default for good

Found by an independent test of cca36dd2. No release had it.

**How it showed.** Under 0.4.0 one metric of `grid` had a short rule, and `grid/autogen` had a point. After the upgrade and `retention forever`, all of the plain db `grid` still expired at the old default.

**Cause.** `RenamedBuckets` copied the default into a rule for the whole new name, and a rule overrides a longer default.

**Fix** (83b74ad6). The default is copied only for the selectors of the shorter rules that the new name comes under. A series that matches none of the operator's rules, under either name, matches no added one.

**Test.** `RenamedBucketsTest.theDefaultIsCopiedOnlyForSeriesThatAShorterRuleWouldTake`, which failed without the fix.

**Cost.** A bucket may need a rule for each such shorter rule, where it had one in all. The limit of 64 holds.

**What is left,** by reading. A rule cannot say "the default", so the series that an added rule saves from a shorter one keep the default of that moment. A rule on `db="grid/autogen"` is copied to the plain db too,
as they are now the same series. The manual says that added rules keep their periods.
