# A replaced OTLP histogram counted once for each of its series

Found by an independent test of [08c1789d](known_otlp_resources_share_series.md), which brought it. A request of 2 points was told that 13 were rejected.

**Fix** (d458255b). Each parsed value keeps its data point's number, and a point is reported once. **Test.** `OtlpTest.aReplacedHistogramIsOnePoint`, seen to fail without it. **Cost.** 4 bytes a value while parsing.
