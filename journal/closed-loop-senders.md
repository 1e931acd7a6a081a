# Senders that wait for each answer

## The problem

On 32 connections and 24 cores, a default cluster took 2 to 8% less remote write than VictoriaMetrics, with most cores idle. A request takes 10 ms, and [earlier work](where-a-write-waits.md) had blamed timers.

## Two experiments

Separate runs differ by more than any timer matters. So one cluster on ten cores switched its choices about every 2 s, through 64 periods in a full factorial design. It took 5.7 to 5.9M samples/s.
The table has each choice's effect on that rate. The standard error is about 2%.

| Choice | First run | Second | Verdict |
| --- | --: | --: | --- |
| A storage node sends its batch as soon as it has taken a frame | | +5.4% | Kept, for batches of 8 KiB or more |
| Ticks are halved from 6,000 rows, and not 12,000 | +2.7% | +3.3% | Kept. Larger clusters have a higher threshold anyway |
| The log may sync four times as often | +4.1% | +2.0% | It could add syncs in every cluster |
| Loops never nap | +1.4% | +1.1% | No clear gain |
| HTTP threads never nap | +1.7% | | No clear gain |
| Appends are not paced | +0.5% | | No clear gain |
| The log does not wait for the rest of a burst | +0.5% | | It costs 6% more CPU |
| Commits are applied in steps of 16 KB | | −2.5% | Worse |

The two that were kept (63dc26f0) left a point's cost within 2%. The day was not run with and without them. On the same ten cores VictoriaMetrics took 3.1M samples/s. The two were not compared on 24 again.

**So timers were the wrong guess.** The wait seems to be a millisecond or two of work and queueing at each stage, with a sync of 0.9 ms. What helped most was that a batch no longer waits while its node applies older commits.

Separate runs neither confirm nor refute the gain. On four cores the change won both pairs, but one build's rate varied by a factor of 2.6. A later build, with other work in it, took 4.1, 4.0 and 4.5M samples/s on ten cores, in turn with
4.8, 5.0 and 5.0M before the change. Later builds also lost all four pairs on four cores to 63dc26f0 itself. Their JVM caches were trained on a far busier machine, and their warm-up had changed. We did not tell those apart.

## A gateway's restart

`tools/bench/gateway-restart` ran at 1M samples/s on six cores, in turn with 0.6.0. The longest waits were 2.2 and 2.5 s, against 0.6.0's 2.1 and 2.7. Nothing was changed.

## The medians stay

With 960 regions and one gateway, the median wait is [8 to 18 ms longer](write-path-of-0.7.0.md#inputs-that-the-standard-benchmark-hides) than 0.6.0's. A tick of 30 ms in place of 10 explains 10 of them, and gives a third more points for a CPU-second.
Shorter ticks at light load would cost most where there is least to gather, for a wait that is already a third of the aim. They were not built.

## Did the top rate fall?

No. On 24 cores, in turns of 10 s after 20 s of warm-up, 2a942f63 took 4.5, 5.5 and 5.1M samples/s, and eedb8e23 took 3.6, 4.5 and 4.8M. VictoriaMetrics took 4.3, 5.6 and 6.6M, and was still warming up in the first two.
