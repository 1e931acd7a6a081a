# Two InfluxDB series with one joined name overwrite each other

**Fixed** in 0.7.0, where [a region remembers spellings](../names-that-clash.md). The rest describes 0.6.0.

A fix was built (922bed33) and taken out again (710e6340). Admitted in the manual, and shown on real processes by an independent test. `grid_power max` and
`grid power_max`, with the same tags and time in two requests, both got 204, and one value was left.

**Cause.** Both are `grid_power_max`, and nothing that is stored says how a name was split. `Spellings`
[looked within one request](../reading-input.md#two-spellings-of-one-point) only.

**What was built.** `RecentPoints` was a table of a gateway's last million lines and OTLP points, by hash, which all of its parsers share.
A line that would replace a point of another spelling gets 400, which names both. Corrections in the same spelling, and the other
spelling at other times or tags, are taken as before, so no stored series and no query changes. A request that is refused withdraws
its points, and a delete empties the table, so that a point that is not there refuses nothing.

**Why it was taken out.** An independent test of the change found that it cost sound points, which 0.5.0 stores:

- A gauge `X.count` beside a histogram `X` dropped the histogram's sum and buckets, even with equal values (`otlp_clash_drops_whole_histogram`).
- A line got 400 for clashing with a waiting request, which then got 503, so neither was stored. A correction in the stored point's own spelling got 400 if that point had come through another gateway (`clash_with_point_not_stored`).
- An OTLP correction that added a unit, or moved an attribute to the resource, was refused. So were a line's other fields.
- It forgot a spelling after only 16 other sets of fields (`clash_guard_forgets_early`).

`FidelityTest`, which holds that the later request wins, failed too. A gateway cannot know what is stored, so each repair would have been another guess.

**What it left.** The second write still replaced the first if it came through another gateway, after a restart or a delete, or once the
table had turned over, which took under a second at a gateway's full load.

| To end it | Why not |
| --- | --- |
| A label for the spelling, on all series or on all but one spelling | Each spelling alone is documented to give this one series, and users have stored both. Any rule without memory must move one of them |
| One spelling for each name, registered with the controller or in the store | It refuses or moves series that never clash, and a new name could not be written while those are away |
| The spelling stored with each point, and the leader refuses another | The one design that could work, and not built. Leaders acknowledge before they apply, and during a failover before they have read the region, so writes would wait for reads. It needs new entries, files and a partial answer from storage nodes. Points of 0.5.0 have no spelling, so nothing can protect those |

**Tried first.** A claim for each point took a point's parsing from 23 to 144 ns, and keeping a row's claims in one page did not help.
So a line is claimed whole under its schema, and names are compared once for each schema and request. In that version a resend replaced
the earlier claim, which was then lost when the resend was withdrawn. A test caught it, and claims now lie side by side.

**What it cost.** 18 MiB of a gateway's heap, and the spellings of up to 65,536 names. Lines of ten fields with an underscore in a measurement or field took 58 ns a point to
parse in place of 27, and others the same as before. That is one JVM's best of eight, on 32 cores at a load of over 100. The whole
cluster's cost was not measured.
