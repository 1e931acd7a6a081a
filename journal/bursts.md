# A burst is not load

## Problem

A region's rate was a mean that decays over 15 s. A site's upload of 60 MB in 3 s kept it above 1 MiB/s for 20 s more, which passed for "hot for 10 s".
Thirty such bursts caused 12 permanent splits and 69 moves.

## Options

| Option | Verdict |
| --- | --- |
| The least, or the median, of a few short windows | Right for splits, and used there. For balancing it would show nothing of agents that send every 10 s on the clock |
| More patience in the controller | A larger burst decays for longer, so no patience is enough |
| **Leave a surge out of the mean until it has lasted** | Chosen, on the storage node, so that every user of the rate gains |

The first two were not built for balancing.

## Steps

`tools/bench/neighbours CHECKOUT bursts`, with each run listed: 48 regions on four nodes, and 30 sites within 45 s.

| | Splits | Moves |
| --- | --: | --: |
| 0.4.0 | 12 | 69 |
| Surges count after 10 s in all (a804475) | 0 | 36, 40 |
| And a far larger surge starts the count again (eb0d673), with balancing of memory switched off | 0 | 38, 26 |
| And broken surges count only after 30 s (8df71e9) | 0 | 7, 8 |

We first blamed the balancing of memory, and then small surges of ordinary traffic. The regions' rates showed that only two regions leaked, by as much as a third
burst would: among 30 sites in 48 regions, some three share one. The moves that are left were not traced. A burst's points do stay in the buffer, and the
rates of the steady load were still settling.

The price is that a lasting rise is seen 10 s later, and a new sender on a clock of 10 s only after five minutes. A moved region would have lost such a rate
and begun again, so a surge may always make up what the lull before it left out.

A split needs more: the region must still be written at half its rate in each of five windows of 3 s, or be full enough that its senders wait. A hot key must also have
been absent for 10 s, since it drops out of the samples while its sender waits.
