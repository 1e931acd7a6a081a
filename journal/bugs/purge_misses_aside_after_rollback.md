# A purge missed the logs set aside, on a node that was rolled back

Found by an independent test. It came with 33c9b053, and no release had it.

**How it showed.** A log node set a log aside, and was rolled back to 0.5.0. A later purge answered 204, and the erased value was still in `aside-…` files.

**Cause.** The purge of 0.5.0 does not know those names, and they were made at any format level.

**Fix** (b2e89a85). Below level 3 the copy is named `journal-0-K.tmp`, which 0.4.0 and 0.5.0 delete at a start, as unfinished. An empty `aside-…` file ends in that name,
and this release keeps the copy for as long as that exists. A purge deletes both.

**Test.** `HistoriesTest.whileAnEarlierReleaseMayReturnACopyHasANameThatItDeletes`, which fails without the fix.

**Cost.** A node that is rolled back loses its copies, as it would at the next purge. To keep none before `--finalize` would have lost them on every node.
