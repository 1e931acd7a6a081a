# Many changes of rule closed every series

Found by an independent test of 0.7.0.

**How it showed.** After 34 rules were lengthened, a metric that no rule matched refused a point of 41 days ago.

**Cause.** Past 32 former rules, the two oldest became one for every series.

**Fix.** That is deleted (3c821fd4). Up to 64 are kept, and a further change is refused. A former rule is now forgotten once the longer period has caught up, and a rule for other series makes none.

**Test.** `RollupChangesTest.manyLengthenedRulesCloseNoOtherSeries`, which fails without the fix.

**Cost.** The 65th such change gets 409.

**A wrong guess.** I thought that only longer periods made former rules. A test showed that adding an unrelated rule did too, which would have used the limit up.
