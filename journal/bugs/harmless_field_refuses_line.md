# A harmless field with colons had its line refused

Found by an independent test of [spellings by series](../spellings-by-series.md) (39ae50c4), which caused it. No release had it. `http ok=1,hyper::http=2` got 400.

**Cause.** The parser [refuses the form of a renamed name](renamed_field_meets_its_namesake.md). It did so even for `http_hyper`, which has one underscore and is never renamed.

**Fix.** It refuses only names that a region can make. It costs nothing.

**Test.** `LineProtocolTest.aFieldMayEndInItsMeasurementIfNoSeriesCanBeRenamedSo`.
