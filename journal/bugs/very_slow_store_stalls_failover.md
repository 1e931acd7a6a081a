# A store of over 5 s a call stalls a failover

Found by an independent test of the fix that brought [one window](../one-window.md). **It is open, and 0.9.0 does not have it.**

- **How it showed.** One of two storage nodes died, with 64 regions and a store that took 6 s for each of any number of calls. Reads still failed after 96 s, in both runs. On 0.9.0 they worked after 12 s. At 3 s a call they work after 30 s.
  A flush of those regions was 14 files along after 45 s, and took 20 s on 0.9.0. Writes went on, and nothing was lost.
- **Cause.** The window takes any delay over 5 s for a queue, and shrinks to one call. A process cannot tell a store that is slow from one that many others keep behind.
- **Tried in vain.** A higher limit only moves the edge, and brings back part of the jam. `CallWindowTest` fails with either. Figures are simulated seconds.

| Limit | 1,000 reads at 6 s | At 9 s | At 14 s | Manifests of 100 heirs, 300/s | Time-outs of 150 heirs, 100/s |
| --- | --: | --: | --: | --: | --: |
| **5 s** | 2,254 | 3,256 | 4,759 | 90 | 3,986 |
| 10 s | 48 | 72 | 4,759 | 116 | 5,991 |
| 14 s | 48 | 72 | 4,759 | 116 | 39,934 |

The window stays, since the bugs that it fixed were worse: a store that fell behind in a failover never caught up.

Not tried: raising the limit only once a window of one has long failed to bring the delay down.
