# Many large requests at once ended the log nodes

**Found by** an independent test of the log. Twelve senders of 31 MiB bodies ran two or three log nodes out of heap within 15 s.

**Cause.** The limits were checked without the entry in hand, and counted it once. A node could lead 192 MiB and follow twice as much, and copied each entry several times, into arrays that doubled.

**Fix** (dc91e5b1). Each allocation whose size input decides is bounded by a share of the heap, a sixteenth, or no longer made. [The manual](../large-entries.md#the-rules-in-090) has the bounds.

| Allocation | Was | Is |
| --- | --- | --- |
| Frames from clients | One of any size for each connection | Two shares in all. One with no room is read past, and a stalled one gives way |
| A leader's uncommitted entries | 192 MiB, and one more | One share, and none while the node has two shares unsettled. The client is told to hold off |
| The journal's chunks | Doubled up to all that was pending, and four were kept | 16 MiB and one entry. A larger one goes once it is synced |
| Images | A queue with no bound, each encoded by doubling and copied again | One share behind the first, encoded once into an array of its size |
| A batch's entry, and a message's encoding | Copied again; doubled by the few bytes after the entry | Neither |
| Reads from disk | 16 entries at once, each held twice | One at a time, over 4 MiB |
| A recovering replica's pulls | Taken however far the journal was behind | Dropped while it is |

A frame with no room is not left in its socket, since the kernel ends a connection that takes nothing for 3 s, and small messages would wait behind it.
Followers do not refuse entries for what is uncommitted: three nodes that were each full of their own would wait for each other for ever.

**What failed.** With all this, log nodes with `--small` and their 512 MiB still died in the same load, in 3 runs of 3, with 410 to 440 MB live. Three leaders can each take one entry at the same moment, and no share is less than one entry.
So `--small` now has the usual 1 GiB as its ceiling, and held. It still starts at 16 MiB. A log node with `--heap 512MiB` is not safe from such a load.

**Tests.** `LargeEntriesTest.manyAtOnceWaitTheirTurnAtTheClient` and `largeEntriesAreReadFromTheDiskOneAtATime` failed without the fix. `IntakeTest` covers the frames. The savings in copies are shown only by the script,
which showed the bug before and holds with and without its control: 104 requests got 204 in 34 s, and 5 got 503.

**Cost.** An append over 2 MiB that finds no room is sent again, half a second after there is some. A sync carries at most 16 MiB and one entry. The control's 1 MiB bodies took 34 and 40 s, against 42 s in one run before, on a busy machine.

**What is left.** What a node follows is bounded only through its leaders, so it grows with the number of nodes that lead its topics. A start reads a whole segment into memory.

The cause of the deaths at 512 MiB was [found later](large_writes_kill_small_log_heap.md), and was another.
