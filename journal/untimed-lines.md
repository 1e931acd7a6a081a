# Lines without a timestamp, and timestamps without a unit

## The problem

A trial of the manual's caveats, with default settings, found three requests that got 204 and lost points.

- Three lines of one series without timestamps left one point, since all got their request's time.
- Lines in seconds or milliseconds with no `precision` lay in 1970.
- A plain export gave three points of one millisecond the same timestamp, and its import kept one.

## Times for repeated lines

Only the last option was built.

| Option | Against it |
| --- | --- |
| Refuse the request | A log of events is the plain way to use such lines |
| A nanosecond apart | The next nanoseconds are [other gateways'](bugs/untimed_lines_collide_across_gateways.md) |
| 4 µs apart | Remote read gives one point for each millisecond, and a plain export could not be imported |
| A millisecond apart, back from now | The sender's previous request lies there, so a counter would seem to fall |
| A millisecond apart, on from now | A read just after the answer would miss them, and the next request would overtake them |
| **The same, and answer once the last time has passed** | The sender waits a millisecond for each line of its busiest series |

Taking whole milliseconds would push every other sender's times into the future, so a request takes one of 245 lanes in each. A flood gets 503 once its times are 2 s ahead, and 17 lanes are kept for requests with no repeats.
No spacing gives one series over 1,000 distinct milliseconds a second. Past 1,000 lines in a request they are therefore 8 µs apart, and the wait is short again.

Lines take turns by series and not by tags, or a host's hundred measurements would wait 100 ms. `precision` is only the unit of the timestamps that are sent: rounding to it would merge the lines again.

## The refusals

A timestamp is refused if it would be from 1973 to 2128 in seconds, milliseconds or microseconds. Smaller numbers, as in examples, are still nanoseconds. A 19-digit timestamp takes a path that has no such check.

A JSON line costs one pass if its times rise, and a sort otherwise. `skerry import` cuts long lines, and could have cut between the two values, so it now keeps equal neighbours together. It does not compare points that are a whole request apart.

## Cost

The parser alone, on one thread, in ns of CPU a point. Each run gives the best of twelve rounds, and 0.8.0 and this code alternated three times. The machine's load average was near 100 on 32 cores, so only large differences count.

| Body | 0.8.0 | Now | With exact names |
| --- | --- | --- | --- |
| 5,000 lines of ten fields, in ns | 35, 35, 46 | 34, 36, 38 | |
| The same with one field | 166, 167, 227 | 152, 162, 181 | |
| Ten fields, no timestamps | 38, 45, 47 | 36, 36, 36 | |
| The same, with each series ten times | 33, 35, 41 | 36, 38, 38 | |
| JSON lines of 500 points | 187, 219, 235 | 208, 215, 218 | |
| OTLP: one process of 1.6 KB, 5,000 points | 492, 611, 749 | 506, 536, 597 | 253, 289, 295 |
| 500 such processes of ten points | 1,436, 1,569, 1,702 | 1,419, 1,579, 1,638 | 1,484, 1,688, 1,770 |
| 500 small resources of ten points | 564, 618, 630 | 638, 710, 740 | 704, 808, 820 |

Lines with timestamps are as quick as they were. In an earlier, quieter set the best runs without timestamps were 27 and 32, so giving turns may cost 5 ns a point.
Exact names halve an SDK's usual request. Many small resources cost 15% more, or 30% with exact names.

A profile of those put 29% of the time in the search for namesakes, which hashed each metric's names and unit again for every resource. They are now hashed once for a request. In three alternating runs:

| 500 small resources | 0.8.0 | Before | Now |
| --- | --- | --- | --- |
| Prometheus' names | 522, 440, 515 | 685, 521, 522 | 669, 510, 514 |
| Exact names | | 735, 581, 569 | 636, 525, 540 |

So exact names gained about 9%, and now cost what the others do. Both are still up to a quarter dearer than 0.8.0, with no one plain cause.

## The rules in 0.9.0

These add to [the manual](../docs/writing.md).

A line without a timestamp gets the gateway's time, whatever the `precision`, and no two requests get the same one. Such lines of one series are all kept, in order and a millisecond apart, and the answer waits until the last one's time has passed.
If a series has over 1,000 in a request, they are about 8 µs apart. PromQL and exact exports then see them all, but remote read gives one for each millisecond.

In names and tags, a backslash escapes a comma, a space and, except in a measurement, `=`. Strings may span lines, and have the escapes `\"`, `\\`, `\n`, `\r` and `\t`.
A line is refused if it has `NaN`, an infinity, text that is not UTF-8, or a control character in a name or tag. So is one with a tag that is repeated, empty or named `__name__`.

On any write, `org`, `consistency` and `no_sync` are ignored, and `extra_label` may be given 32 times. `X-Scope-OrgID` gets 400 if it is empty or names several, and on a call that concerns every db.

Native histograms get 400, as do exemplars in remote write 2.0, but the plain samples beside them are kept.

InfluxDB's `/query` answers in JSON or MessagePack.

Two gateways give the same time only if 1,024 gateway ids have joined since the older one did.
