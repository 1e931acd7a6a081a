# A second spelling's estimate had no warning

Found by an independent test of 0.7.0.

**How it showed.** A pattern that matched only the renamed series gave 12,301.67 for 385.

**Cause.** The pattern ruled out the rule's name, though the series goes by that rule. Only a matcher with `::` in its text was excepted.

**Fix.** A matcher on the name rules a rule out only if it lists its names, and none has `::` (3c821fd4).

**Test.** `RollupRulesTest.aPatternThatMayMatchASecondSpellingMeetsTheRollupsOfItsNameAsSent`, which fails without the fix.

**Cost.** A pattern on the name may get a needless warning, and a delete by replica with one a needless 400.
