# One request's expressions filled a storage node's heap

Found by an independent test of reads.

**How it showed.** `/series` with 3,300 matchers `(x{1000}){18}`, within every limit, ended storage nodes with `OutOfMemoryError`.

**Cause.** Each expression was bounded and their sum was not. Thirteen characters became 18,000 instructions, which no budget paid for.

**Fix** (f3d2cc9d). In [the engine](regex_kills_storage_nodes.md) an expression keeps its program only if that has about three states or fewer for each character of its text. So the limits on text bound requests, rules and pending
deletes alike. `label_replace` needs the whole program, and charges it to the query's memory.

**What we turned down.** A limit on a request's summed size would have refused requests that work, and done nothing for the deletes that add up over many requests.

**Tests.** `MatcherTest.anExpressionHoldsMemoryByItsTextAndNotByItsRepetitions` and `LimitsTest.theExpressionsOfRelabelingAreChargedToTheQuery`. Both failed without the fix.

**Cost.** An expression with large counts is written out for each value. `.{1,100}` took 0.5 µs that way, and 0.8 µs before. A query with many very large `label_replace` expressions can now get 422.
