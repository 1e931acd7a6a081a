# A large entry was sent again while it was still on the wire

**Found by** an independent test of the log and the write path. With a storage node's link at 80 Mbit/s, a request of 30 MB crossed it three or four times, and other writers waited 12 to 15 s.

**Cause.** Each timer took a late answer for a loss, whatever the size: the spill of a batch, the resend of an append, of a read and of a replay's page, a recovering replica's pull, and a rebuild's fetch.

**Fix** (dc91e5b1). None of them counts time while [the connection is busy](large_write_stops_topic.md). That is not enough for an append, which next waits on the leader's links and on the disks, where its client cannot see.
So a leader sends `Holding` five times a second to the clients whose entries have waited that long, while a follower's connection is busy or for as long as the bytes would take to sync at 8 MB/s.
A topic that is stuck for another reason sends none, so its batches still spill and its neighbours go on. Patience in proportion to the bytes was the alternative, but it would have made each real loss of a large append cost over 10 s.

**Tests.** `LargeEntriesTest` counts the copies of an append, alone and in a batch, on slow links and slow disks, of pages, and of what a returning or empty replica is sent. Each failed without the fix.
The script holds with and without its control: one copy, and pauses of 4.5 and 5.6 s in two runs.

**Cost.** One new message, which earlier releases drop. An append that is really lost is sent again only once its connection has a break, or a later one is answered.

**What is left.** When a leader refuses one batch, the client sends all its unanswered batches again as appends, once, even a large one that was taken. A new term has the same effect.
