# Followers' memory while the store is down

## The problem

About one seed in a thousand of `PAUSE_IN_OUTAGE` got a 503. A leader pauses while the store is down for 6 s, its followers take over, and a write then waits 4 s for room in a buffer of 1 MiB.
We printed each node's memory in the four known seeds. The node that refused was at 90%, and followers held 17, 20, 24 and 43% of its buffer: copies of what the log has, which no flush could free.
They also lower the leaders' fair shares, so senders were slowed sooner. After the store came back, each region sat out its own backoff of up to 2 s.

## Options

| Option | Why not, or why |
| --- | --- |
| Choose the heir by its room | Only a follower has the manifest, and each region had one. At the failover the buffers were far from full |
| Move regions back to the leader that wakes | It had an empty buffer, but had dropped its regions, and cannot load a manifest in an outage |
| Always give up followers before slowing a sender | With a working store, flushes free both. A [flooded region's follower](floods-and-new-leaders.md) is what makes its failover cheap |
| **Give them up while flushes fail** | Chosen: past 60%, after three failures in a row, largest first and no more than needed. One that gave way stops reading the log, or it would fill and be dropped in a loop |
| **End every backoff when a flush succeeds** | Chosen. With the first alone, followers read the log again as soon as one region had flushed, and took the room that it had freed |

The price is that a second failover in the same outage finds a follower with a manifest and no buffer. It takes writes while there is room, and reads wait for the replay. A follower that is
behind what it has shown, and may not read on, now sends a reader to the leader at once. It used to keep it for 3 s.

## Results

The four seeds pass on the code on which they failed, with the first change alone. To tell the two apart we shrank the buffer to 640 KiB, in a scratch copy, and ran the same 600 seeds.

| Build | Seeds that failed |
| --- | --: |
| Neither | 5 |
| Followers give way | 2 |
| Backoffs end together | 1 |
| Both | 0 |

With the scenario as it is, 2,000 new seeds passed. At the old rate that would happen one time in seven, so the table is the better evidence. A longer outage still ends in 503, as it must.
