# Classes and case folding missed newer letters

Found by an independent test of files and reads.

**How it showed.** `\pL`, `\p{Sc}` and `(?i)` missed Georgian capitals, U+2C029 and `₺`. A delete of `{town!~"\pL+"}` took two real towns.

**Cause.** RE2/J 1.8 has Unicode tables of its own, which lack characters from 2012 on.

**Fix** (f3d2cc9d). [The engine](regex_kills_storage_nodes.md) asks the JDK, which in Java 25 has Unicode 16. Folding goes through upper and then lower case, except for the Turkish `İ` and `ı`, which simple folding leaves alone.

**Tests.** `MatcherTest.classesAndFoldingKnowNewerLetters`, which failed without the fix, and `MatcherAgainstJdkTest`. `RegexTest` checks that every class name that RE2/J knew is still known.

**Cost.** Stored rules and pending deletes now match by the new tables, so they can take series with newer letters that they missed, and give back those that a negation took. During an upgrade, old and new nodes differ on such
series. A later Java can add letters in the same way.
