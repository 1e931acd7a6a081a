# Open: a purge waits after an unrelated split

Found by an independent test of erasure in 0.7.0.

**How it showed.** `delete --purge` waited out `--deletion-delay` after a region with settled history had split.

**Cause.** By the finder's reading, it waits for the parent's volume, which the children's replaced manifests still name.

**Test.** The script `purge_stalls_after_unrelated_split`, which is expected to fail.

**Not yet tried.** Those manifests could be hastened too.
