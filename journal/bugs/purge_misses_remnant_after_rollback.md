# A purge misses a remnant on a node that was rolled back

Found by an independent test. No release had it.

**How it showed.** A log node with a damaged journal was upgraded, and rolled back to 0.5.0 before it had recovered. A later purge left the erased value in `remnant-0`.

**Cause.** 0.5.0 does not know that name.

**Fix** (dceda31f). Name the file `side-0-TOPIC.tmp`, which earlier releases delete at a start, as they do [copies set aside](purge_misses_aside_after_rollback.md). A new case of `SalvageTest` failed without that and passed with it.

**Cost.** A rollback deletes the remnant. The script holds, with and without `--control`.
