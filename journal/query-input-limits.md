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

## The rules in 0.9.0

These add to [the manual](../docs/querying.md).

| Of | Limit |
| --- | --- |
| A query's time | 30 s plus its time in the queue, or a `timeout` of up to 120 s |
| An export's time | None, while its client reads 100 KiB a second and no node stalls for 300 s |
| A query's memory | Half of a gateway's `--query-memory`, and half of a storage node's `--scan-memory` |
| Points of one series in a query | One for each 80 bytes of `--scan-memory`, so about 3M for 256 MiB |
| Series of a region with no point just before an anchored range, such as new ones | About 100 bytes each of the storage node's memory for the query, and more for long labels |
| Steps | 11,000 in a range query, and 1,000,000 in a subquery |
| A query's text | 1 MiB, with 65,536 characters outside of quotes, 100 levels of nesting, 256 chained operators and 256 regular expressions |
| A regular expression | RE2's syntax. Unless it is a list or a prefix, about 20,000 characters with its repetitions written out |
| `match[]` | 1,000 selectors, together as long as a query. For a delete, 65,536 characters |
| A read's plan, with extra filters counted for each selector | 8 MiB |
| Reads at once | 2,048 queries and 32 exports on a gateway, where 1,200 may wait for a turn, and about 4,000 on a storage node |

A query's plan counts toward its memory. When that memory runs out, an answer that has waited over a second for its client is broken off for a rule or a smaller query, unless its own priority is higher.
An export gives way only to a rule, and only if its client has read under 100 KiB a second.

If the storage nodes' results outgrow a query's memory, the gateway puts them in a temporary file, of up to four times `--query-memory`.
The points of a range query's answer must still fit in memory, and so must the inputs of an instant query's aggregation or join on the gateway.

A remote read leaves out texts, and of several points in one millisecond sends the last. A request may have 128 KiB and 1,000 queries, one series' chunks 50 MB, and a selector six escaped names.

`status/tsdb` estimates past 4,096 values of a label or 10,000 names. Listings may include a series whose points are only near the range.

VictoriaMetrics' `round_digits`, `latency_offset`, `trace` and `max_rows_per_line` are refused, as is a parameter with two values.
