# A sender's own `target_info` was left out under a 200

Found by an independent test of [the fix that brought it](otlp_success_with_nothing_stored.md), afe4f987. No release had it.

**How it showed.** The limit on new series left out a gauge named `target_info`, and the answer was a plain 200.

**Cause.** The fix knew the gateway's own samples by the metric's name. Its journal entry even called that a cost, without seeing that it hid a refusal.

**Fix** (3b720dfe). The parser says whether it added every point of that name (`Parsed.addedMetric`). If the sender has any of its own, all count, as in 0.5.0.

**Test.** `LimitsTest.aSendersOwnTargetInfoCountsLikeAnyMetric`, which fails without the fix.

**Cost.** In a request with both kinds, the gateway's are counted as the sender's.
