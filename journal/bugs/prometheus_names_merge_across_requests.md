# Open: Prometheus' names merge across requests

It is what [the fix within a request](upgraded_cluster_merges_otlp_names.md) left. With Prometheus' names, the counters `jobs` and `jobs.total` of two requests share a series, and 1,000 replaced 5. Exact names, which every cluster begun on 0.9.0 or later has, do not.

**Cause.** The translation is not one to one.

**Tried (0a988597a, since removed).** A metric whose name is not the one plain spelling of its translation got that name as a label. That needs no memory, and keeps every stored name, so retention rules and alerts still select it. The script held.
Then a lone sender reported `jvm.memory.used_after_last_gc` as 30 and `jvm.memory.limit` as 100, before and after its gateway got the change:

| Query | Right, and today | With the label |
| --- | --- | --- |
| The sum of the first, just after the change | 30 | 60, since the old series is within the lookback |
| The first over the second, once the old series has ended | 0.3 | Nothing, so an alert on it is silent for good |

That sender has no second spelling, and uses OpenTelemetry's own names. Having joins ignore the label would mend the second row, but not the first, nor a resend across the change, nor a reader by remote read.

**Why no fix exists.** Let A and B be requests with two spellings of one name, and equal labels.

1. A alone must be stored in the translated series, and so must B alone. Each is what some upgraded cluster's rules read today, and it is what this naming means. The trial shows what moving one costs, and refusing one would stop that sender altogether.
2. So a rule that looks only at the request puts both into one series.
3. A rule with a memory sees A and then B in two histories: one sender has both, or it has changed its spelling, as OpenTelemetry's conventions have asked it to. The first needs two series and the second one.
   Renaming B [silenced the second's alerts](otlp_sender_upgrade_renames_series.md). Refusing B loses all its points in both, where today the second loses none.
4. A memory of single points would refuse B only at A's very time. A gateway's [refused sound points and missed others](known_measurement_and_field_clash.md), and a leader acknowledges before it reads. A millisecond apart, the two would still be one counter.

What is left is to end the naming. That begins new series for every sender, and lets points expire under rules that name the old ones, so only an operator can do it: `skerry otlp --names exact`.

**Test.** The script of this name, which is expected to fail.
