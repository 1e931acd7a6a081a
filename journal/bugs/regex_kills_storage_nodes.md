# One regular expression ended every storage node

Found by an independent test of reads.

**How it showed.** A selector with `.?\Q\E{1000}` twelve times, 160 characters, ended each storage node with a `StackOverflowError`. As a delete it was stored, and then any query
ended them again after each restart.

**Cause.** RE2/J has no bound of its own, and recurses as it compiles and matches. So we guessed an expression's size from its text, with a second parser. That one took an empty `\Q\E` for a
character, and RE2/J took it for nothing.

**Fix** (f3d2cc9d). Seven other bugs came from the same library or the same guess, and four of them were inside RE2/J 1.8. Skerry now has its own engine, in `io.skerry.series.regex`, which queries, deletes,
rules and `label_replace` all use.

- One parser reads an expression and measures it, by the same documented limit.
- Parsing, compiling and matching are loops, so no input can fill the stack. Matching follows all paths at once, in linear time.
- An expression holds memory in proportion to its text. If its repetitions come to more, it is written out for each value, with its counts cut to what that value's length could use.
- Classes and case folding come from the JDK's tables.

**What is already stored.** The size limit applies where an expression comes in. A stored delete or rule is compiled whatever its size and applied as written, so it neither drops other points nor shows deleted
ones. A node logs a warning when it first uses one, and for a rule again as the cutoffs advance. We stored such a delete and rule with 0.5.0 and started this code on its directories: reads, late writes, the purge and the rule's
removal were right. The same steps on 0.5.0 ended both storage nodes.

**What we turned down.**

- *Mending the size check* leaves a stored delete that can be neither run nor skipped.
- *Rewriting each expression into a form that RE2/J gets right* needs the whole parser too, and keeps the recursion.
- *The JDK's engine* backtracks.

**Tests.** `MatcherTest.quotedTextCannotHideAnExpressionsSize` and `storedExpressionsOfAnySizeMatchOnASmallStack` failed without the fix. So did `MatcherAgainstJdkTest`, which compares 20,000 seeded expressions with the JDK's engine on
old and new letters, anchors, classes and folding. `RegexTest` keeps RE2/J as the judge of syntax and of groups, since whatever it took may be stored. Its 150,000 strings showed one difference that we had not foreseen: RE2/J refuses `[[:]`, and we take it.

**Cost.** The engine is ours to keep. In a bare loop on a busy machine, five expressions took from 0.5 to 1.2 times as long as with RE2/J. Text in `\Q…\E` now counts by its length, and a class once for each `\p`
in it. No format changed. A stored expression far over the limit can still be slow on values of thousands of characters.
