# `info` gave a bare resource another's labels

Left by [the fix for matchers](info_matcher_gives_other_resources_labels.md), and noted by its independent test. 0.9.0 has it too.

**How it showed.** One host had the night tariff and 1 kW. A second sender of that service had nothing but `service.name`, and `sum(info(kw, {tariff="night"}))` was 11.

**Cause.** A resource got a `target_info` only if it had an attribute beside its service, as in Prometheus. So the bare one's series looked like any series whose labels are only on its target's info.

**Fix.** A resource with a service's name and no instance gets a `target_info` even if that has no other label. `info` takes an info series without an instance for a series' own if the series has all of its labels.

**Not chosen.** A rule for the read alone. A collector's remote write stores just these series, `kw{job}` and `target_info{job, tariff}`, and there the labels are the series' own.
Nor does a bare resource with an instance get one. Its id names no other resource, and a fleet of one-metric senders would double its series.

**Cost.** One more series for each such service. `info` of a `sum by (job)` over it adds no labels, where it took those of the newest resource. Points that are already stored have no such series, and keep the fault.

**Test.** `ExactNamesTest.aResourceWithOnlyItsServicesNameHasTargetInfo` and `SendersLabelsTest.aResourceWithOnlyItsServicesNameGetsNoOtherResourcesLabels`.
