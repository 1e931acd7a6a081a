# Rare queries had other answers than in Prometheus

**Found by.** An independent test of real clients, beside Prometheus 3.5.3, on real processes.

**How it showed.** Each is a mistake of its own.

| Query | Was | Cause |
| --- | --- | --- |
| `predict_linear` of a constant, with a horizon of NaN or infinity | The constant, not NaN | An early return ignored the horizon |
| A comment that ends in a lone CR | The rest of the query was dropped | Only LF ended a comment |
| `timestamp(+x)`, `absent(+x{a="1"})` | As without the plus | The parser dropped it |
| `clamp_max(NaN, -Inf)` | NaN, not -Inf | Go's minimum and maximum put infinity before NaN |
| `x[130.0009]`, `step=0.3339` | A millisecond too long | Rounded where Prometheus cuts |
| `lookback_delta=0` | 400 | Zero was not read as the default |

**Fix.** 0d5513ab. The plus is now a node of the tree, so formatting and parsing show it too. `min_of` and `max_of` share the clamps' rule. A date's fraction, which the finder also
saw rounded, was already cut by then.

**Test.** `AnswersTest.cornersAreAsInPrometheus`, `aCarriageReturnEndsAComment` and `formattingKeepsAPlus`; `QueryApiTest.aStepIsCutToMilliseconds` and
`theClustersLookbackAppliesUnlessAQueryHasItsOwn`. Each fails without the fix.

**Cost.** A plus before a range or a string, and a duration under 1 ms that used to round up, now get 400.
