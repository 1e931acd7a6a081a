# Open: a manifest that is lost just after its flush goes unnoticed

**Found by.** An independent test, on real processes of 0.7.0. It is outside the fault model.

**How it shows.** The cluster and its log are lost 50 ms after a flush that nobody asked for, and the store loses that manifest. `restore` exits with 0, without that flush's points.

**Cause.** Only the log's note of its checkpoints shows such a loss, and that follows within half a second.

**Why it is open.** The store is then just as after a crash before the manifest's put, which must restore. The result is also that of such a crash, and no client was told of the flush. After `POST /admin/flush` the loss is noticed. Neither of these was built:

| Way | Against it |
| --- | --- |
| Store a second object between each manifest and its checkpoint | It would work, and would turn this restore into a failure. It costs a put and a delete for each manifest, where a flush takes three calls |
| Ask for `--accept-data-loss` if a data file is newer than its region's manifest | A large cluster always has a flush or merge under way, so every restore would need the option, which then hides real losses |
