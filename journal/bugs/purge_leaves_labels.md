# Open: a removed rule's labels outlive a purge

Found by an independent test of 0.7.0.

**How it showed.** A customer's rule with rollups was removed, and the customer erased. The label stayed in the settings.

**Cause.** The former rule is kept, to close its rolled-up times.

**Test.** The script `purge_leaves_labels`, which is expected to fail. `RollupRulesTest.aPurgeForgetsNoFormerRuleWhateverWasDeleted` guards against the failed fix.

**A fix that was undone.** In 2dcfb9de a purge forgot a former rule if a listed delete seemed to have emptied its series. An independent test found three faults:

- `purge_forgets_live_rollups`: with retention's clock behind, an earlier delete passed for a later one. Live buckets' times opened, and a write got 204 and never counted.
- `purge_closes_never_rolled_times`: a rule in force was dropped too, so its series fell under the former default, and raw times got 400.
- `many_deletes_keep_rule_labels`: after 100 later deletes the label still stayed.

The first is worse than the bug.

**Not yet tried.** Keeping digests in place of the values would need no guess, but needs masked rules with rollups.
