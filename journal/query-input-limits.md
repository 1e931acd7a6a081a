# What a query's text can cost

Users type queries, so the cost of parsing one must be bounded. We took RE2/J for its linear matching time
and assumed that this settled regular expressions. It did not.

| Input | What happened | Now |
| --- | --- | --- |
| `((a{999}){999}){999}` | Not run: RE2/J writes repetitions out, with no limit on their product | Size is estimated before compiling |
| `(?i)\x{1c80}`, or a range over it | Compiling never ended. Following the library's case folding from every code point below U+20000 showed nine that never lead back to themselves | Refused |
| `a?` 9,000 times | Stack overflow while matching | Each operator counts as 20 of 20,000 characters |
| Chains of operators inside nested parentheses | Found by reading: each chain was under the depth limit, and their heights added up | The tree's real height is counted |
| `sum(` 256 deep | Overflowed a 512 KiB stack in the parser | 100 deep |
| `label_join` of a label with itself, nested | Would double the value each time | Charged to query memory |

Our first answer to the stack overflow was to cut the size limit to 4,000 characters. A test of the largest
allowed patterns still overflowed, since `()` costs a frame a character. Weighting operators fixed that and
kept long lists of names usable. Both limits are now tested by growing an input until it is refused, on the
smallest stack that a node uses.

Jazzer ran 1.37M inputs through the parser, planner and evaluator in three minutes after these fixes, and
found nothing. To repeat it:

    JAZZER_FUZZ=1 mvn -Dquick -pl promql -am test -Dtest='QueryFuzzTest#anyBytes'
