# Moving in: large batches, deltas, and what is left out

## vmctl's batches

vmctl sends 200,000 samples in 5 MB. A gateway repeats the labels in each row, which with Kubernetes' labels makes 100 MB, and the limit was 48 MiB.

| Option | Judgement |
| --- | --- |
| Store the request in parts | A request would no longer be admitted whole, or a region's share be atomic. A token's limit on points would refuse each second part. Not built |
| Let rows share a key | The real cure, but a resend spells out every key, so it changes the write path. Not built |
| Give imports and remote write the allowance that OTLP had | Chosen. It removes a difference between protocols |

Such a batch now takes 125 to 234 ms on four cores, and 16 at once were all stored. One that fell in a single region still got 413, until [rows shared their keys](bugs/large_batch_for_one_region_refused.md).

`skerry import` keeps bodies under 1 MiB, because a proxy may close the connection rather than answer. It also halves on 413, by points and not by bytes, so that it always ends.

## Series that vmctl never sends

One move of 480,000 samples by vmctl 1.79.5 stored 479,520, which looked like a loss of ours. So a proxy counted what it sent, in 24 runs on a busy machine, half with default batches and half with small ones.
In 13 it sent one to six series too few. Every request got 204, and each run stored exactly what was sent.
Later sources of vmctl empty a queue of series as they close, which would explain it. No later release was at hand to run.

## Deltas

Adding deltas up into a counter needs state for each series that all gateways share, and a memory of which requests were counted. Stored as sent, at the end of their interval, they need neither:
the last write wins, so resends and disorder do no harm. They had been refused because `rate` would misread them. So they get `_delta` in place of `_total`, and an old dashboard shows nothing rather than something wrong.

## What is left out

OpenTelemetry's Python SDK reports success for a partial one. Gateways already tell each other what each token writes, so counts and reasons ride on that, and any gateway lists them.
Reasons are texts with a place in front. They are told apart by their last letters, which is only for display, and spares every parser a code for each reason.
