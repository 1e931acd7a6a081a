# One tag with a dash ended Prometheus' alerts

Found by an independent test of alerting in 0.7.0.

**How it showed.** After a healthy feeder wrote the tag `feeder-id`, Prometheus 2.42 found nothing for the whole metric. Another feeder's alert ended, and the rule's health stayed `ok`.

**Cause.** Remote read sent names as stored. Prometheus 2 rejects an answer for one name outside its alphabet, and carries on as if it were empty.

**Fix.** For a `User-Agent` of Prometheus 2, 5275bc71 escapes such names of labels and metrics in the way that Prometheus 3 offers older readers, and undoes that in matchers. It also escaped names that already began with `U__`, which [was wrong](escaped_names_doubled_or_hidden.md). A regular expression on the metric's name saw the stored name [until 0.10.0](prometheus2_regex_misses_escaped_names.md).

**Test.** `EvaluatorsTest.prometheus2GetsAndSelectsOtherNamesEscaped`, through a real Prometheus.

**Not taken.** Underscores in place of other characters would merge `feeder-id` with `feeder_id`.
