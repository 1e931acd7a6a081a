# A log that is short of bandwidth

## The problem

With links of 30 Mbit/s between log nodes, a flood drew 11 elections on two topics, storage nodes sent 2.5 times the bytes, and once nothing was acknowledged for 11 s.
`tools/bench/starved-log` shapes real links, and `StarvedLogTest` simulated ones, where a busy link also delays all else that its host sends.

**We blamed the clients' timers and the heartbeats' place in the queue. Neither started it.** A [busy connection](bugs/large_write_stops_topic.md) already excuses both. The causes were these:

| Cause | Change |
| --- | --- |
| Each client kept 16 MiB in flight, which is 9 s of such a link. Together they passed what a leader holds, so it dropped appends and logged the useless ones behind them. Each change of leader cost the whole backlog again | The window is about what the log committed in the last second. An entry that waits 2 s for it closes admission |
| A saturated leader answers pings late, so the controller set it aside. Its successor was then as slow, and took its place | Log nodes say when their links are saturated. After one verdict, saturated nodes of other zones are excused |
| The controller asked each second for the leaders to be gathered again. A hand-over gave up after 0.5 s, before the backlog had crossed, and had every client resend | Nothing is gathered meanwhile, and a hand-over on a busy link has 3 s |
| The balancer went by rates that the log had skewed, and made 22 moves in a flood | Only urgent moves are made meanwhile (08e23816) |

## Result

In the simulator, three times the links' rate is offered for 30 s. Seeds 1, 3, 5 and 6:

| | Stored, of 300 | In doubt | Elections | Copies sent | Longest pause, s |
| --- | --- | --- | --- | --- | --- |
| Before | 111, 148, 83, 47 | 0, 0, 16, 36 | 3, 1, 6, 4 | 1.6, 1.2, 4.5, 10.1 | 18, 12, 21, 10 |
| The window alone | 133, 158, 58, 69 | 5, 0, 25, 15 | 5, 3, 5, 11 | 1.3, 1.2, 3.5, 2.5 | 10, 4, 9, 6 |
| With the controller's rules (5e60cad1) | 145, 167, 143, 144 | 0 | 3, 2, 4, 3 | 1.1 each | 3.3 to 3.8 |

The controller's rules were not run without the window. On real links of 30 Mbit/s, 4M points/s were offered twice for 25 s. The two clusters ran side by side.

| | Stored, M points/s | Answered 504 | Elections | Bytes a point from storage nodes | Longest pause, s |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 0.38, 0.23 | 0, 766 | 0, 2 | 4.4, 14.8 | 6.6, 18.3 |
| 8638b744 | 0.66, 0.80 | 0 | 0 | 2.8, 2.7 | 5.9, 8.5 |

[Smaller entries](bytes-between-zones.md) explain 1.6 times of that rate, and 0.8M fills the leader's link. With deep queues, shaped by port on one loopback device, a flood had 1 and 3 elections.

On fast links the window costs nothing that we could measure. Flat out on six cores, a default cluster took 24.1 and 22.4M points/s with it, and 21.1 and 24.7M with the old one.

## Options that were not built

| Option | Why not |
| --- | --- |
| No timer resends, since TCP loses nothing | A full send queue and a full leader both drop messages, and a topic that is stuck must still leave its batch. With the window, little is sent twice |
| A window so small that no queue forms | Then nothing would show that only the leader's link is narrow, and it would keep its topics |
| Excuse every saturated leader | The same. Only trying another tells a narrow link from too much load |
| A leader gives gateways a credit by its rate | They count rows with their keys spelled out, so it needs a control loop. It would also hold back the node's other topics |

## What is left

- A flood may still cost each topic one takeover, which can take two elections, and a hand-over back once it has ended.
- Real pauses of 6 to 8 s remain while the link is full, which [two later runs](overloaded-log.md#the-pauses) may explain. Admission opens and closes as a whole, and a request waits for the slowest of its regions.
- A follower that trails by 2 s is demoted, and promoted when it catches up, several times in a flood.
- A log whose commits take over a second, for any reason, gets little more than 128 KiB a round trip from each client.

## Large entries in 0.7.0

- **A busy connection is not a silent one.** A node that has been receiving without a break for 0.1 s tells the sender so, ten times a second.
  Meanwhile neither end takes the other for dead, or sends or asks for an entry or a page again. A topic's peer is excused for up to a minute.
- **A slow link is still judged.** Once a leader with more to send has fallen about 4 MB short of 20 Mbit/s, a follower times its own link to another member with up to 4 MB of padding.
  If that is four times as fast it stands, and it wins if the other follower finds the leader slow too. So links that are all slow cause no election.
- **A leader tells the clients** whose appends wait on large entries, so they send no further copy. One that it has no room for is dropped, and sent again when there is room.
  After 2 s of that its storage node admits no more writes to the topic, and they wait or get 503.

Large entries are bounded in *shares*, each a sixteenth of the heap: 64 MiB by default. An entry that is larger than its bound passes alone.

| What | Bound on each node | Past it |
| --- | --- | --- |
| Clients' messages that have partly arrived | Two shares | One over 64 KiB is dropped, and sent again |
| What its leaders have uncommitted | One share, for an append over a 32nd of a share | The append waits at its client |
| Entries of all its topics that are uncommitted or unwritten, with their copies | Two shares, for the same appends | The same |
| Entries in index files that wait for an earlier one | One share | It takes no entries, as when the journal is behind |
| Entries fetched from peers and not yet written | One share, and one entry | It asks for no more |
| Reads from disk of entries over 4 MiB | One at a time | They queue |
