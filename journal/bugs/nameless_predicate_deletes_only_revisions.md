# A predicate on a tag with no name deleted only revisions

**Found by** an independent test of the API of 0.9.0.

**How it showed.** `""!="keep"` got 204, took a correction, and uncovered the value beneath it. `""="revision<=x"` got 500.

**Cause.** The empty name is that of a key's hidden mark, and `InfluxPredicate` passed it on.

**Fix.** It gets 400.

**Test.** `InfluxPredicateTest.whatCannotBeHonouredIsRefused`.
