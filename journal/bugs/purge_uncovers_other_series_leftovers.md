# A purge that forgot a rule uncovered the leftovers of every series

Found by an independent test of [lapses](known_longer_retention_shows_gaps.md) (9ab0ddd1). A short default was raised to the period of a longer rule on a label, and the rule was removed.
After the purge of an unrelated delete, a sum over series that the rule never matched gave 100 for 200.

**Cause.** A purge must take the label values of removed rules out of the settings. It did so by raising the lapse's default, and its other rules, to the removed rule's period.
The same is done to the policies that were replaced within the grace, so a lengthening in that grace recorded too little, and could give no warning.

**Fix** (3f282725). A lapse keeps such a rule with the audit's digests in place of its values, and `MaskedRules` matches series by hashing theirs. So it hides exactly what it did, also for
a shorter rule, which was an admitted gap. A purge that blurs a replaced policy first records a lapse. That brings no warning until retention is lengthened, except below format level 3, where the warning is all there is.

A seeded test of the fix found one more: the warning ended too early if a shorter rule was removed and the default lengthened in one grace. It now goes by the rules of all the policies.

| Not chosen | Because |
| --- | --- |
| Drop the rule from the lapse | The default would hide points that the rule had kept |
| Keep only the names of its labels | Nearly every series has `db` |

**Tests.** `RetentionGapsTest.aPurgeThatForgetsARuleUncoversNoLeftoversAndHidesNothingThatTheRuleKept` and `LapsesTest.lapsesHideAllThatFilesCouldDropAndNothingElse`, both seen to fail without the fix.
`LapsesTest` also compares masked rules with clear ones, for each kind of matcher.

**Cost.** The record of a lapse has one more field, at format level 3. A read of the lapsed time in older files hashes each value of the rule's labels, and for a regular expression [some parts](purge_makes_old_reads_time_out.md) of the value. 4,096 outcomes are remembered.
 As in the audit, a value that can be guessed can be checked against its digest.
