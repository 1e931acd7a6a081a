# A flood stored nothing for 20 s

Found by `FloodTest`, on about one seed in 400.

**How it showed.** On a link of 128 KiB/s with no room to spill, a flood usually stored nothing for 17 to 23 s at a time. The test passed only because each new leader let a few requests in before it had measured them. In the worst seed that was traced those were eight, of 5 KB each. None of some 400 seeds had none at all.
In another seed it let in 12% of the buffer, the replay no longer fitted, and a read waited 15 s where 10 are allowed.

| Cause | Fix |
| --- | --- |
| Heavy senders got nothing until the region was under its share, which can take many flushes | They get an eighth of what each flush frees |
| A new leader took its replay for the flood's growth, and so measured for an instant. With a replay that was behind it saw no growth, and measured for 200 ms | Its first measurement ends when senders have added a 32nd of the buffer |
| A region's second file overtook its first, so no manifest was due, and a third began. The manifest then queued behind that | An epoch's first file goes alone, and a file that overtakes a slow one is not followed by another |

**Result.** A seed's longest gap is now usually 11 to 15 s, and 500 seeds in a row passed. At the old rate that alone proves little, so the margin counts: the least that a phase stored in 24 seeds was 130 rows, which the second fix now ensures.

**Cost.** A slowed region takes a seventh longer to get under its share. After a move, its first upload runs alone.

**Tried in vain.** Holding back all of a node's uploads while a manifest is on its way changed next to nothing. Telling a full link by its timings, and then uploading one file at a time (a825f830a), shortened some gaps by a third and not the longest. It was removed.

**Tests.** `FloodTest` is unchanged. The last case of `OutrunRegionTest` fails without the first fix.
