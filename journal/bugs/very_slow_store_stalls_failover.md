# A store of over 5 s a call stalled a failover

Found by an independent test of the fix that brought [one window](../one-window.md). No release has it.

- **How it showed.** One of two storage nodes died, with 64 regions and a store that took 6 s for each of any number of calls. Reads still failed after 96 s, in both runs. On 0.9.0 they worked after 12 s. At 3 s a call they work after 30 s.
  A flush of those regions was 14 files along after 45 s, and took 20 s on 0.9.0. Writes went on, and nothing was lost.
- **Cause.** The window took any delay over 5 s for a queue, and shrank to one call. One delay does not tell a store that is slow from one that many others keep behind.
- **Tried in vain.** A higher limit only moves the edge, and brings back part of the jam. `CallWindowTest` fails with either. Figures are simulated seconds.

| Limit | 1,000 reads at 6 s | At 9 s | At 14 s | Manifests of 100 heirs, 300/s | Time-outs of 150 heirs, 100/s |
| --- | --: | --: | --: | --: | --: |
| **5 s** | 2,254 | 3,256 | 4,759 | 90 | 3,986 |
| 10 s | 48 | 72 | 4,759 | 116 | 5,991 |
| 14 s | 48 | 72 | 4,759 | 116 | 39,934 |

**Fix.** Every process shrinks its window, so a queue's delay falls. If the first call after a shrink takes as long as the one that caused it, within a tenth, `StubbornDelay` takes that delay for the store's own.
The window then grows again, until a call takes a quarter more or half as long. A queue can pass that test by chance, so it is made once a minute.

These figures come from a smaller model of the same stores, so they compare only with each other.

| Rule | 1,000 reads at 6 s | At 14 s | At 4 to 8 s | Manifests of 100 heirs, 300/s | Of 150, 200/s | Time-outs of 150, 100/s |
| --- | --: | --: | --: | --: | --: | --: |
| Before | 1,969 | 4,639 | 1,778 | 96 | 173 | 2,693 |
| Any two equal delays, and back to 16 calls | 55 | 130 | 67 | 109 | | 88,082 |
| One test in 30 s, from 1 s up, and back to 16 | 55 | 130 | 138 | 96 | 209 | 3,522 |
| **One test a minute, from 5 s up, and growing from where it is** | 69 | 167 | 215 | 96 | 191 | 2,693 |

**Cost.** The table's tenth for 150 heirs. The script's reads work after 36 s, and after 35 at 3 s a call, where 0.9.0 took 12 with no window at all.

**Test.** `CallWindowTest.aStoreThatIsVerySlowAndHasNoQueueIsSoonUsedInFull`.

**What is left.** In that model a store that gives each of 150 processes a quarter of a call a second, and serves calls that were given up, never catches up, with or without this. A window of one still lets a call go each second.
