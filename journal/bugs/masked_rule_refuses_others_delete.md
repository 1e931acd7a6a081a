# After a purge, a removed rule refused another customer's delete

Found by an independent test of the fix for [purge_leaves_labels](purge_leaves_labels.md), which caused it. No release has it.

**How it showed.** A rule with rollups on `{customer="jane"}` was removed. After any purge, a delete of `{customer=~"acme.*",replica="b"}` got 400, as if it reached rollups.

**Cause.** A pattern was ruled out by trying it on the rule's values. The purge had put digests in their place.

**Fix.** Before it refuses such a delete, the gateway lists the values that the selected series have for that label, of any replica and time, and tries those on the rule.
No series can gain a rollup meanwhile without being listed, since rolled-up times take no writes.

**Test.** `LapsesTest.storedValuesTellWhetherAPatternMeetsAMaskedRule`. Only the finder's script covers the gateway's listing.

**A first mistake.** `customer!="jane"` was still refused. It also selects series without the label, and a list with the empty value ruled nothing out.

**Cost.** One listing for each such label. A query by such a pattern still warns that points may be rolled up. By reading, that warning errs only on the safe side: a masked rule counts as possible for every pattern and as sure for none, and no value changes. Ending it would take that listing before each such query.
