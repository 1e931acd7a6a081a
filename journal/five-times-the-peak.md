# Back-fill at five times the peak

## The problem

[Live writes go first](live-first.md), but the benchmark had seldom sent over twice the peak. A refusal is held for 3 s, so its 2,000 connections could send only about 700 refused requests a second.
It now has 19,000, just under a gateway's limit. With those, a gateway on one core stored 91% of large live writes of lines, and 84% of remote write 2.0.

Every figure is one run of `tools/bench/back-fill`, on cores of its own on a busy machine.

## The floor

A refused request must still be read and answered. By the profile that takes 60 to 110 µs, of which about two fifths are the kernel's. On loopback the reader also pays for some of the sender's TCP.
Taking 10,000 points costs a gateway 0.7 ms as plain lines, 1.5 ms by remote write and 3 ms by OTLP.

At five times the peak, over four requests are refused in the time of one. So refusing takes about 40%, 30% and 15% of a gateway's CPU. **Where that is the limit, only the dearer protocols keep 80% of the goodput.**
For lines the kernel's part alone is most of the 20% that may be lost. Senders with a bounded number of connections are slowed by the held refusals, and then goodput stays over 80%: it was 119% and 82% for lines and remote write over 2,000.

## What was changed

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A crowd's first requests were read to the end and answered on the loops where every connection begins | A connection moves to the loops for bulk as soon as it is refused (59f5e5a8) | Lines on one core: 91% stored, p99 4.1 s, goodput 46% | 100%, 2.2 s, 57% |
| In a crowd, 200 bulk bodies a second could begin however few ended. The bodies' budget filled, and its refusals were immediate and hit live writes too | Past half of the budget, ten may begin (fd116012) | Remote write 2.0 on one core: 84%, 4.2 s, 17% | 97%, 1.7 s, 60% |
| Bodies that had begun went on growing | They may not use the last eighth, and are refused slowly (feadbb88) | The line above | No gain shown: see below |
| Each leader of a slow log was set aside in turn | [It is excused](overloaded-log.md#short-of-bandwidth) | Remote write: goodput 66% | 99% |
| With 19,000 small writes waiting, the gateway's loop took 0.56 cores | A window fades once a tick, and not for each write (46be5bb3) | | Not measured |

The benchmark had two flaws of its own. Its live writers began at the same instant as the flood, so their first connections were part of the crowd. Those that are connected and those that connect are now timed apart.
The first row was measured before that change. It also shaped what left a log node's port, so the peak could change twofold with the leader: one run showed 41% of a peak that it never had during its flood.
That may be part of the fourth row's 66% too. Both of that row's runs had the old shaping, with which lines had 87 and 93%.

[The figures of 0.8.0](figures-of-0.8.0.md#live-writes-beside-back-fill) have the results. These shorter floods, of 15 s, had only the first and fourth changes:

| What is short | Protocol | Sent, times the peak | Large live writes stored | p99, s | Goodput |
| --- | --- | --: | --: | --: | --: |
| All nodes on two cores | Remote write | 5.0 | 98.7% | 0.9 | 74% |
| A gateway on one core | JSON lines | 5.0 | 100% | 0.3 | 80% |
| The log | Lines, 25 to a request | 1.3 | 100% | 1.0 | 101% |

## Not built

| Option | Why not |
| --- | --- |
| A low priority for the threads that read or parse back-fill | On a busy machine it would starve a lone import, and it only moves the refusals' work to later |
| Refuse at the first bytes whenever the parsers' queue is full | The copy that it saves is 7% of a refusal |
| Skip the look if the connection's last request was back-fill | An agent sends both kinds on one connection |

## What is left

- While thousands of connections a second arrive, a live writer's new connection waits behind them, for up to 3 s on one core. The compiler takes a fifth of that core meanwhile. A writer whose connections are all busy opens one too.
- **Remote write 2.0 still fills the bodies' budget.** The only run after the third change had four cores, so all clients shared one. It stored 95% of large live writes and 89% of those on new connections, which waited up to 4 s
  for much of the flood, at 32% goodput. Its first timestamp comes after all its symbols, so a body that is screened too early passes as live. We did not confirm that this is the cause.
- Past 20,000 connections a gateway closes new ones, live or not. Held refusals get it there sooner if senders open connections without limit.

**Wrong guesses:** that the gateway's compiler had a low priority, and that old timestamps made the JVM discard the parser's code. A log of deoptimizations showed none in the parser.
