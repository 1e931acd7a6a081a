# A region that could not flush stayed unreadable after a failover

Found by an independent test of storage nodes' memory. The region held 81% of its heir's buffer, and the heir's own regions 40%. The replay stopped at 102%, though the store would have taken the others' files.

The cause, the fix and the test are those of [calm_buffers_block_replay](calm_buffers_block_replay.md).
