# A start without the store made an old copy of the store pass for the node's own

**Found by** an independent test of [the fix](failed_start_ends_node_at_stores_return.md). A storage node started while its store was unmounted, and a copy from before its last start was mounted. It exited, as it should. Its next start then ran on the copy, where 0.9.0 refuses the directory.

**Cause.** A store that was one start behind the directory was taken to have lost that start's put, and was given it. The copy then held the very record by which a directory knows its store.

**Fix.** The put is made up for only in a store that has the note which every start puts first, under `incarnations/past/`. That costs two reads, in that case alone.

**Test.** `StoreOutageTest.aCopyFromBeforeTheLastStartIsNotToldOfIt`. A simulated start that loses its put now leaves that note, as a real one does.
