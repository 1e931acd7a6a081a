# info took its labels from the wrong time

Found by an independent test of queries in 0.7.0.

**How it showed.** `info` over a subquery with an offset had today's labels, and over `load offset 1h - load` those of an hour ago.

**Cause.** `InfoPlanner` took the first selector's own shift, even within a scalar, and ignored subqueries.

**Fix.** 59f319e6 adds subqueries' offsets up to the first `@`, passes over scalars, and uses the evaluation's time unless all vectors agree. A vector without a selector, such as `vector(1)` or `hour()`, agrees with none. The first version missed `hour()`.

**Test.** `AnswersTest.infoReadsLabelsAtTheTimeThatAllItsVectorsShare`.
