# What three guards make a client wait

Three guards each put one more step in series. None may be weakened, so each was timed alone, and overlapped where that is possible and pays.
The first two ran on 0.15 of the day, on four cores with the whole cluster and the generator.

## A read renews the lease

[A gateway that was suspended](bugs/suspended_gateway_keeps_lease.md) holds its lease by its own clock. So each read first asked topic 0's nodes for newer settings, and only then asked the log about epochs.

A query now begins at once, and only its answer waits for the renewal. If that finds the version of the settings that the query began with, the query did just what it would have done afterwards. Otherwise it runs again.
A refusal waits too, since old settings may have caused it. The variants took turns every second for a minute.

| A small query's median, ms | On its own connection | On a pooled one |
| --- | --: | --: |
| The renewal first | 8.3 | 11.0 |
| **Beside the query** | 6.4 | 10.2 |
| No renewal | 6.1 | 9.7 |

Exports, listings and the reads of deletes still wait first. They set headers or act as they go, so they cannot run twice.
The price is that a query holds its memory while the witnesses are silent, where it held none.

Sending only the question about epochs early was weighed. It needs the plan's regions, and so the settings, and would hide one round trip where this hides the whole query.

## An answer waits for the witness file

The loop hands the file to a disk thread, and answers when that has reported back. The commit is known only when the receipts come, which is when the answer is due, so there is no other work to run beside it.

| ms, once the start's backlog had gone | Mean | Median | p99 |
| --- | --: | --: | --: |
| Until the disk thread is done | 0.5, 0.6 | 0.2, 0.2 | 5.4, 5.6 |
| Until the loop answers | 1.0, 1.1 | 0.4, 0.4 | 7.9, 8.4 |

A write's whole wait was a mean of 26 ms. The file's own work is 0.15 ms, and the rest is two waits for a core. In a cold start's backlog the mean was 31 ms. It takes 0.012 cores.

It was left as it was, until the day on 150 nodes showed a mean of 2.6 ms and a p99 of 27. There the loop is often in a tick when the disk's thread reports.
**That thread now releases the answers** (b09d3b7e). The loop still decides that a write is stored, and does its accounts first. The job also goes on to a newer version of the file by itself, up to three times, and each write has its own 50 ms.
The gain was not measured. `WitnessFileTest` checks what the file holds at each release, since the simulator's clients are still answered on the loop.

| Option | Why not |
| --- | --- |
| The loop writes, or stores into a mapped file | Either can block on a hung disk, which must stop no write |
| A mapping in `/dev/shm` at once, and the file afterwards | A container that is restarted keeps its directory and may lose that memory, so the last answers would have no witness |

## A checkpoint waits for its proof

A manifest's proof is one more put between the manifest and the checkpoint. One region ran with a store that takes 25 ms a call. These are medians of twelve, in two runs each.

| ms | With the proof | Without |
| --- | --- | --- |
| A write | 12.4, 11.7 | 13.1, 13.7 |
| A move; its pause | 93, 96; under 5 | 94, 102; under 5 |
| `POST /admin/flush` | 345, 278 | 287, 295 |

No write, read or move waits for it, and in a flush it is lost in the noise. It holds a frozen buffer for one call longer.

**It cannot be overlapped without changing what it proves.** Beside the manifest's put, it could land alone, which reads as a lost manifest. Beside the checkpoint, the log could trim for a manifest that has no proof, and that would save only a commit's few milliseconds.
