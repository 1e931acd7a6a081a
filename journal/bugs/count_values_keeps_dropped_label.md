# `count_values` kept a label that its `without` names

Found by an independent test of files and reads.

**How it showed.** `count_values without (id, version) ("version", m)` gave a series for each value. Prometheus 2.42 gives one, with the counts added up.

**Cause.** Prometheus writes the label on each series and then groups. We grouped and then wrote it.

**Fix** (1b48d18a). The label is written only if a `without` keeps it, which it never does for `__name__`. This is on the gateway alone.

**The same mistake.** `count_values("__name__", abs(m))` wrote the name, and then dropped it on behalf of `abs`, which ended in an error about equal label sets. The written name now stays.

**Test.** `CountValuesTest`, plainly and pushed down. All its cases failed without the fix.

**Cost.** None.
