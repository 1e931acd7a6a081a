# Two spellings of one name

This describes 0.7.0. Since 0.8.0 [a spelling belongs to a series](spellings-by-series.md).

**Problem.** A metric is named `measurement_field`, so `grid_power max` and `grid power_max` were one series. In two requests both got 204, and
[one value was left](bugs/known_measurement_and_field_clash.md). OTLP had two such faults: it dropped letters outside ASCII, so `sensor.температура` and
`sensor.влажность` were both `sensor`, and it [makes one label](bugs/known_otlp_resources_share_series.md) of `meter.id` and `meter_id`. And `X-Scope-OrgID` was ignored, so two of
Mimir's tenants overwrote each other.

## Lines

| Option | Verdict |
| --- | --- |
| A label for the spelling, on every name with two underscores | Moves nearly every series that Telegraf writes |
| A gateway remembers recent points, and refuses the second spelling | Built in 922bed33 and taken out. It refused sound points, forgot within a second, and took parsing from 27 to 58 ns a point |
| The leader refuses the second spelling | An acknowledgement would wait for the region's replay |
| A label on the second spelling only | A label changes the row's hash, and so the region that it belongs to |
| **The region remembers each name's first spelling, and renames a later one** | Chosen |

Two spellings with the same tags always meet in one region, in log order. A schema already stored `measurement_` as its prefix, so one more byte says that the
prefix is a measurement. A buffer looks at each schema once, as it first loads a row of it, and `Spellings` gives the schema to store. Nothing is refused, and
no acknowledgement waits. The manifest keeps 12 bytes for each name with two underscores or more, so a move, a replay, a split or a restore decides the same way.

**The new name is `grid_power_max::grid`.** The first plan was `grid.power_max`. But that is also the name of the measurement `grid.power` with the field `max`, it needs quotes in PromQL,
and a retention rule for `{__name__=~"grid_.+"}` would miss it and let it expire early. A suffix has none of those faults.
I accepted that a rule for the exact name would still miss it, and that was wrong. An independent test set `forever` for `grid_power_max` under a default of 30 days. The gateway took a
back-fill by that rule, and no read ever showed it. `Cutoffs` now gives such a series the longer of its two names' periods. The first fix passed its unit test and not the script, since a scan first asks whether any rule names the metric.
An InfluxDB delete that could mean such a series is refused, and names it.

**What went.** The parser's own check, which refused a second spelling within one request, and could parse a body twice to do so: 150 lines.
Between a gateway's upgrade and the finalize, two spellings in one request therefore share a series, as two in different requests always did.

**Costs.**

- The memory is by name, and not by series. Two spellings whose tags differ never clashed, but if they share a region one is now renamed. So is a sender that only changes its spelling.
  By series it would need every key that the region ever held, at the moment that a row is applied.
- No pair of retention rules describes such a series, so a dry run reads the names with `::` once more, and counts each series by its own cutoffs.
- Regions can differ in which spelling came first. The problem that `status` shows tells the operator to rename one.
- Points from before the finalize have no spelling. The first to come after it gets the name.
- A name of over 2,049 bytes cannot be imported, and a renamed one can reach that if its measurement has over 500.

## OTLP

Letters, digits and marks of every script are now kept, from the finalize. That starts new series for senders with such names, whose old ones were mangled.

**Attributes stay as they are, and stay listed.** OpenTelemetry's own rules for Prometheus make `meter.id` and `meter_id` one label, and every value a text. Nearly every attribute has a dot,
so a label for the spelling would end nearly every stored series. The lines' method would have to rename a label, which changes the row's region after it is logged.
It takes two resources that differ in nothing else, not even `service.instance.id`.

**Metric names get no spelling either.** The plan was to treat `req` and `req.total` as lines are treated. But it is common for one service to send `http.server.duration` while another
sends `http_server_duration`, and they are meant to be one metric. Renaming by name would split it in every region that has both. With the same labels, which include the scope, the two
come in one request, and `partialSuccess` counts the point that was replaced.

## Tenants

From the finalize, `X-Scope-OrgID` confines a request to a db, by the code that confines a token. So writes get the label, and reads and deletes are narrowed. It cannot widen a token.
A call that changes the whole cluster refuses the header, since its sender believes that it acts on one tenant. Before the finalize, so does a delete.

## Tests

`FidelityTest` writes both spellings at random through moves, flushes and a crash, and compares every point with a map. `SpellingsTest`, `OtlpTest` and `TokenSightTest` have the rest.
