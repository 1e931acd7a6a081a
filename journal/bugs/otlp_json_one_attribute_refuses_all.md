# One odd attribute refused a whole OTLP request in JSON

Found by an independent test of the clients. Half a surrogate pair, or a whole number past 64 bits, got 400 for all of a
request's points, and so for every later export of that process.

**Cause.** `OtlpJson` took a value that protobuf cannot hold for a body that cannot be decoded.

**Fix** (610c2bd7). Such text becomes bytes that are not UTF-8, which cost only the points that use them, as in protobuf.
Such a number, in an attribute, became a float, [which lost points](otlp_huge_attributes_share_series.md). It costs one more check of each JSON value, which was not measured.

**Test.** `OtlpTest.anOddAttributeInJsonCostsAtMostItsOwnPoint`.

**Not covered.** A point's `asInt` past 64 bits, or such an `intValue` in quotes, still refuses the body.
