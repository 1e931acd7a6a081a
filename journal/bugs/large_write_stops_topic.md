# One large request made its topic elect leaders without end

**Found by** an independent test of the write path. One legal request of 30 MB, on links of 100 Mbit/s, got 504. The topic then had a new leader every 1.5 s, and served nobody.

**Cause.** An entry is one message, on the connection that also carries the heartbeats, and only whole messages were delivered. A follower that was receiving one heard 0.8 s of silence and stood.
The next leader had to send the same entry. The leader's check of its quorum, and its demotion of a silent voter, made the same mistake.

**Fix** (dc91e5b1). `Network.busyWith` says that bytes have been crossing without a break for 0.1 s. The receiver knows it because no read has ended on a whole frame, and it tells the sender in a five-byte frame
that earlier releases ignore. `Silence` counts no tick against a peer whose connection is busy, for up to a minute. A paused or dead process neither reads nor tells, so it is replaced as before.

Why not simpler:

- Counting any byte from the leader as life would let one topic's traffic hide that the node has stopped leading another.
- The sender's own queue shows nothing of the megabytes that the kernels hold, nor whether the other process runs.
- Heartbeats on a second connection would overtake the entry, be refused, and have it sent again. Cutting entries up would need a new format.

**A wrong guess** was that the log was all. With it fixed the script held, but 32 MiB at 50 Mbit/s still got 504: the gateway's roll call waited behind the write, the controller failed the region over, and the write was sent
four times. The roll call and the gateway's resends now ask `busyWith` too. That request then got 204 in 20.0 s, with no election, and crossed each link once.
The first version also refused a frame of no bytes, and so every handshake of a cluster with no secret. No test of the network had two such nodes; one does now.

**Tests.** `LargeEntriesTest.anEntryCrossesEachSlowLinkOnceAndDeposesNobody`, `aLeaderThatStopsWhileItSendsAnEntryIsReplacedAsSoonAsEver` and `SlowLinksTest` run on simulated links with a bandwidth, and failed without the fix.
`TcpNetworkTest` shows that both real ends see a busy connection. The script holds with and without its control.

**Cost.** A leader on a link that is saturated is no longer deposed by its followers. Each read of a socket that ends within a frame reads the clock. No stored format changes.

**What is left.** Other writes still wait behind the entry on each link. At 50 Mbit/s the largest request takes 20 of the gateway's 22 s, so it may get 504 if anything else shares the links, and still be stored.
Both ends of a link must have this release. The simulator's seeded scenarios have no bandwidth yet.
