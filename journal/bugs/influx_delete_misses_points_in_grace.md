# An InfluxDB delete spared points in their grace

Found by an independent test of deletes. 0.7.0 has it too. `_measurement="meter"` got 204 and left the expired points of `meter active_power`, which a longer period showed again. With those points unexpired it got 400.

**Cause.** The delete takes what is certain, and is refused if an ambiguous series has points. That look saw only unexpired ones.

**Fix.** If it finds none, it asks again with `ListStoredValues`, for which expired points count.

**Cost.** Up to four more reads for each such delete. Points past their grace have it refused too, until merges have dropped them.

**Still open.**

- Before the finalize a node may not know the question. The script is `influx_delete_before_finalize_misses_grace`.
- A field that is left only in a backup escapes, since the cluster has nothing to look at. Erasing it unseen could take another measurement's points. The audit could record the ambiguous selectors, and a restore stop where they match. Or the delete could also take the ambiguous series that files record as of its measurement. But volumes record no spellings, nor do files of 0.7.0. Neither was built. The script is `influx_erasure_misses_backed_up_fields`.

**Test.** `RemovalScopeTest.expiredPointsMakeADeleteAmbiguousToo`, which failed without the fix.
