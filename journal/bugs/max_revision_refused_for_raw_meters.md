# `max_revision` was refused for series that stay raw

Found by an independent test of bills in 0.9.0.

**How it showed.** A rollup rule for `{kind="substation"}` made every old bill at `max_revision=0` get 422.

**Cause.** The gateway asked only whether the selector and the rule could overlap.

**Fix.** If they can, it lists the selected series, and refuses at the first that the rule takes.

**Cost.** One listing for each selector of such a read. The warning that points "may be rolled up" still goes by the rules alone, since every panel would pay for that listing.

**Test.** `ClosedMonthsTest.aRollupRuleByALabelLeavesOtherSeriesTheirRevisions`.
