# OTLP resources that differ in spelling or type share a series

**Open.** Admitted in the journal or the manual, and shown on real processes by an independent test. `meter.id` and `meter_id`, or 1 and "1", become
one label, so the later request's point replaces the earlier one's.

**Cause.** `OtlpAttributes` names labels as Prometheus does, which is not one to one, and the original is not stored.

No fix was built. A rule that sees one request cannot work: each spelling alone must give the documented series, and that is the same series.

| Option | Against it |
| --- | --- |
| Keep the spelling and type in the labels | Nearly every attribute has a dot, so nearly every stored series would end at the upgrade, and a twin begin |
| Remember spellings in each gateway | It misses two gateways, and a restart |
| Store the spelling with the series, and have the region's leader refuse another | It could work. It needs new row and file formats and a refusal from storage nodes, and must let a sender change its spelling for later points |
