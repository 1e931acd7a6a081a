# Partly open: a removed rule's labels outlived a purge

Found by an independent test of 0.7.0.

**How it showed.** A customer's rule with rollups was removed, and the customer erased. The label stayed in the settings.

**Cause.** The former rule is kept, to close its rolled-up times.

**Fix.** A purge forgets a former rule if a finished delete has emptied its series: one with no times and no metric, whose conditions are among the rule's.

**Test.** `RollupRulesTest.aPurgeForgetsAFormerRuleOnlyIfAllOfItsSeriesAreErased`, which fails without the fix.

**Cost.** None.

**Left.** The settings cannot tell that a delete by other labels, by metric or by time has emptied a rule, and they list only the latest 100 deletes. Repeating the delete with the rule's labels removes it. Keeping digests in place of the values would cover every case, but needs masked rules with rollups, and was not built.
