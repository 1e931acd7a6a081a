# A longer rule for a second spelling opened its buckets

Found by an independent test of 3c821fd4, which had caused it. No release had it.

**How it showed.** A correction inside a bucket got 204 and never showed.

**Cause.** That commit passes over rules for other series when it decides whether to remember a former rule. It took two names for two series, but a second spelling goes by the rules of both its names.

**Fix.** Rules are compared by their names as sent, and a pattern may meet any name.

**Test.** `RollupRulesTest.aLongerRuleForASecondSpellingOpensNoneOfItsBuckets`, which fails without the fix.

**Cost.** Adding a longer rule with a pattern on the name can count toward the limit of former rules.
