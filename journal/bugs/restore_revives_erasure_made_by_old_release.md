# A restore revived what an InfluxDB delete of 0.8.0 had erased

**Found by** an independent test of the upgrade of 0.9.0.

**How it showed.** 0.8.0 erased `_measurement="meter" AND customer="jane"` after `meter_active_power` had expired. A restore brought that series back, and asked nothing.

**Cause.** A restore searches its backup for the series that an audit line lists as doubtful. Lines from below format level 6 list none.

**Fix.** For a source from below level 6, `UnnotedDoubts` derives them from the line's selectors: other retention policies, names with a second underscore, and names that were kept apart. An InfluxDB delete is known by its conditions on both `db` and `rp`. Another delete with both may cost a needless question.

**What is left.** If a predicate gave only a measurement or a field, and that had an underscore, 0.8.0 had nothing sure to delete and wrote no line. [Nothing can tell of it](old_erasure_left_no_record.md). A db with a slash in its name has [its own fix](restore_revives_old_erasure_in_db_with_slash.md).

**Test.** `OtherClustersErasuresTest.anInfluxDbErasureIsInDoubtIfItMayBeFromBeforeDoubtsWereNoted`.

An independent check found the adapted script as strict: it only adds the step through a finalized 0.9.0, and must start on 0.8.0. It held.
