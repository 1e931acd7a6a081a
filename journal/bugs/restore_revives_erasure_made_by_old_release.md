# A restore revived what an InfluxDB delete of 0.8.0 had erased

**Found by** an independent test of the upgrade of 0.9.0.

**How it showed.** 0.8.0 erased `_measurement="meter" AND customer="jane"` after `meter_active_power` had expired. A restore brought that series back, and asked nothing.

**Cause.** A restore searches its backup for the series that an audit line lists as doubtful. Lines from below format level 6 list none.

**Fix.** For a source from below level 6, `UnnotedDoubts` derives them from the line's selectors: other retention policies, names with a second underscore, and names that were kept apart. An InfluxDB delete is known by its conditions on both `db` and `rp`. Another delete with both may cost a needless question.

**What is left.** If a predicate gave only a measurement or a field, and that had an underscore, 0.8.0 had nothing sure to delete and wrote no line. Nothing can tell of it. Nor is a db with a slash in its name derived: the line has only digests of the two halves, and to doubt every such db would let `--doubtful-erasures apply` take other dbs' points.

**Test.** `OtherClustersErasuresTest.anInfluxDbErasureIsInDoubtIfItMayBeFromBeforeDoubtsWereNoted`.
