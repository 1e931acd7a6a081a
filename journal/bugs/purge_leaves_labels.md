# A removed rule's labels outlived a purge

Found by an independent test of 0.7.0.

**How it showed.** A customer's rule with rollups was removed, and the customer erased. The label stayed in the settings.

**Cause.** The former rule is kept, to close its rolled-up times.

**Fix.** From format level 5, each purge puts the audit's digests in place of the label values of every former rule that is no longer in force. It does not look at what was deleted, and it drops no rule.
A masked rule matches the same series, so the same times stay closed. Metric names stay in clear.

**Tests.** `ErasureTest.aRemovedRuleWithRollupsLosesItsLabelAndStillClosesItsTimes` fails without it. `LapsesTest.maskedFormerRulesCloseTheSameTimesAndGiveTheSameWarnings` compares seeded rules before and after.
`RollupRulesTest.aPurgeForgetsNoFormerRuleWhateverWasDeleted` guards against the failed fix.

**Cost.** A write of an old point hashes the labels that such a rule names. A query that lists no values of such a label cannot be ruled out by its pattern, and gets the warning about rollups.
The digest [can be guessed](audit_digests_are_guessable.md), as the audit's can.

**A fix that was undone.** In 2dcfb9de a purge forgot a former rule if a listed delete seemed to have emptied its series. An independent test found three faults:

- `purge_forgets_live_rollups`: with retention's clock behind, an earlier delete passed for a later one. Live buckets' times opened, and a write got 204 and never counted.
- `purge_closes_never_rolled_times`: a rule in force was dropped too, so its series fell under the former default, and raw times got 400.
- `many_deletes_keep_rule_labels`: after 100 later deletes the label still stayed.

The first is worse than the bug.
