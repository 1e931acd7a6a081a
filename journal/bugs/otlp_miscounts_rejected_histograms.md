# `partialSuccess` counted each bucket of a histogram

Found by an independent test of limits. At the limit on new series, one of two histogram points was left out, and the answer counted 13.

**Cause.** The limiter counted values, and OTLP counts data points.

**Fix.** The parser keeps each value's data point (`DataPoints`), and the limiter says which values it left out. That replaces the special case for `target_info`, whose values belong to no data point.

The same test once saw a histogram with 256 labels rejected, while its `_count` and `_sum` were stored. The label `le` passed the limit only after those had been added. Every bound is now checked first.

**Cost.** Four bytes for each value of an OTLP request, until it is answered.

**Test.** `OtlpTest.aHistogramsValuesCountAsOneDataPointAndTargetInfoAsNone` and `aHistogramWhoseBucketsHaveTooManyLabelsIsLeftOutWhole`.
