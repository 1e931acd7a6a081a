# `info` with a matcher gave a series another resource's labels

Found by an independent test of [the fix](info_gives_other_resources_labels.md). One host of a job had the night tariff and 1 kW, and `sum(info(kw, {tariff="night"}))` was 11. 0.9.0 has it too.

**Cause.** The matchers chose which info series were read. A series whose own did not match was given the best of the others.

**Fix.** Only matchers on the name, `job` and `instance` narrow the read. The others apply once the series' own info is known.

**Cost.** Such a query reads as many info series as one without matchers.

**Left.** A resource with nothing but a service's name has no `target_info`. Its series look like a `sum by (job)`, and so get the labels of another resource of that job. An SDK always sends more.

**Test.** `SendersLabelsTest.infosMatchersDoNotPutAnotherResourceInPlaceOfASeriesOwn`.
