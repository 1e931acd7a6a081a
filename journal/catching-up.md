# Catching up after a stall

## The problem

After a stall of 10 s on 150 nodes, writes waited 21 to 32 s, and were normal after 21 to over 35 s. Catching up ran in the dearest mode. With a zone lost, 77% of cuts ended by a storage node's reply and not by a receipt, and storage loops went from 4.7 to 7.8 cores.

## What changed

| Before | Now |
| --- | --- |
| Each sweep, ten a second, visited every open part | It visits a cut's parts once, and then each late region's oldest part |
| An inquiry named all of a region's late parts | It names the oldest and the newest. Parts commit in order, so an answer stands for the earlier ones |
| Any inquiry or resent part, as after a move, ended a node's receipts for 3 s | Only an inquiry about a committed part does, from a gateway that has had no receipt of that topic for 2 s |

`Inquiry` has a new last field, which 0.9.0 skips. The price is that a write can wait over a second, and not half of one, just as a gateway stops getting receipts.

A node hears of commits up to a second late. So at first a gateway without any receipts had only a third of its parts answered at once, which `LostReceiptsTest` caught. A commit that is heard of within 100 ms of the inquiry now counts too, and an answer also names the last committed part. Both came after the runs below.

On real processes the changes were measured only together, and with other work on the write path. In the simulator, 50 parts that wait for 10 s draw under 20 inquiries, against 305, and one lost receipt draws under 5 replies, against 127.

## One deadline, and a window for large writes

Both were built behind properties (a8698a23e), and removed.

- **Patience.** A live write waits 15 s for its turn, and not 4, unless its region has a limit. Its part then has that much less time, so the whole stays 26 s.
- **A window.** Large live writes on their way are bounded by what was answered in the last 200 ms. Senders of small requests have few points in flight, and fall further behind once answers take over 0.5 s. On a starved slice they waited 28 to 36 s, and the others 3 to 5.

The senders time out and pause as the real agents do. **Each column is one run**, of `STEAL_CORES=4 tools/bench/day bin/skerry full --cold --warmup 50s --duration 50s --fault stall-log@55`, on a quiet machine of 32 cores.

| | As kept | Patience | Window | Both |
| --- | --: | --: | --: | --: |
| Cold start: p99 under 1 s from second | 45 | 30 | 45 | 40 |
| Its longest p99, s; refused or timed out | 18; 987 | 8.5; 8 | 22; 3,038 | 16; 2 |
| The stall's longest write, s | 20.9 | 20.8 | 19.8 | 19.8 |
| Refused or timed out | 9,354 | 8,741 | 10,328 | 10,428 |
| Normal after, s | 15 | 14 | 19 | 23 |

In the last run the controller also moved 2,164 regions off nodes that it held to be sick. Why was not traced.

The second setup was a fiftieth of the day, with the link from its gateway to the storage nodes capped at 1.6 times the calm traffic. Its cores were crowded, and the code was before the change to receipts.

| Longest write; normal after, s | As kept | Patience | Window | Both |
| --- | --- | --- | --- | --- |
| The log stalls | 22; 28 | 22; 23 | 20; 19 | 20; 17 |
| The gateway stalls | 21; 16 | 27; over 40 | 20; 14 | 21; 26 |

The window helps where a link is the limit, and hurts where the cores are: it left 2 to 4 of them idle.

**The 4 s stay.** Patience ends a cold start's refusals, but gains nothing in a stall, where agents time out in place of being refused, and it was worse after a gateway's. A sender would also learn 11 s later that its gateway is cut off.
Patience for those agents alone that are known to wait 30 s, such as Prometheus, was not built. They made most of the cold start's refusals, so it is the next thing to try.

## What stands in the way

- **The longest write is 20 s, against an aim of 15.** By reading the senders' rules, that is Telegraf's own doing. Its connections are held for 5 s by requests that were admitted as the stall began. Those behind them fail 2 to 5 s later, and it pauses for 10 s. All four designs gave 20 s.
- **A cold start is normal after 45 s, and refuses a thousand writes.** The aim is 30 s and none. In its first 15 s the store takes 20 cores for 0.7 to 2.3M points a second.

## Wrong guesses

- That the longest write was one that lost its place again and again. One deadline did not shorten it.
- That small senders' waits on a starved slice would carry over to the full shape.
