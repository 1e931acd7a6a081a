# Nodes flushed into the mount point of an unmounted store

Found by an independent test of the operator's tools.

**How it showed.** A directory store's volume was away, and one node was restarted. The others then flushed into the bare mount point and
committed that. With the volume back, every read of those regions failed for good.

**Cause.** A process knew its store only by the folder `.staging`, and every process that opened the directory made that folder, even
one that then exited.

**Fix** (2fccd8a6).

- A `DirectoryStore` remembers the bytes of `cluster/spec`, or of `backup/cluster-id` in a store of backups. Every call compares them before it
  reports, and a change also before it begins. So a cluster that `init` makes in the mount point does not pass either.
- Opening changes nothing. `.staging` is made and cleared at the first write, so `restore` and `backup --verify` no longer write to their source.
- A node whose directory belongs to a cluster waits for a store that shows none, and says why. It used to exit with the advice to run `init`.
  A node with a new directory still exits.

The root's device and inode would be cheaper to compare, but can change when a volume is mounted again. A new marker would have to be added to
every existing store, and the spec is there already.

**Tests.** Two in `DirectoryStoreTest`, and `StartingNodesTest` for the wait. All three failed without the fix.

**Cost.** One more small read for each read of a directory store, and two for each change; not measured. A used node with a mistyped `--store`
waits with a warning, where it exited. No format changed, and S3 stores are as they were.
