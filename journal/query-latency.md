# Where a query's time goes

The aim was half of VictoriaMetrics' latency for one device, a zone and the fleet. The figures are in
[docs/querying.md](../docs/querying.md). Zones and the fleet met it on the first measurement. **One
substation over a day misses it**, and for one field Skerry is slower.

## The floor

On a busy machine, with both servers warm, median milliseconds:

| Query | Skerry | VictoriaMetrics |
| --- | --: | --: |
| `1`, which stays on the gateway | 0.28 | 0.14 |
| A selector that matches nothing | 1.16 | 0.15 |
| One field of one substation, a day | 1.65 | 0.98 |

So reaching the storage nodes and confirming their epochs with a quorum costs more than the peer's whole
query. Profiles of the gateway and a storage node showed no single cost worth removing: sends, wake-ups,
and writing JSON.

We considered two ways round it, and built neither:

- **Leases** would skip the quorum, and make a right answer depend on a clock.
- **Scanning while the confirmation is in flight** is safe if pages are held until it arrives. It could save
  at most the scan, about half a millisecond here, which still misses the aim. It would also add a state to
  the code that keeps a deposed leader from answering.

From buffers, ten fields of one substation spend half of the node's time walking the same rows once for
each field. That is the next thing to fix.

## Wrong turns in measuring

- Our first single-device figure was 6 ms. It was the JIT: an empty query takes over 10,000 runs to settle.
  The benchmark now warms up that long, and cold starts are reported apart.
- The first "from buffers" run had most of its data in files, because the log's budget had forced flushes.
  The benchmark now raises that budget and prints the bytes buffered.
- Three runs on a quiet machine hit a time limit that we had set too low, and their output was lost. The
  published comparison is two runs on a busy one.

## Fleet-wide queries beside writes

Alert queries left the write p99 unchanged. Back-to-back fleet sums raised it from 28 to 70 ms: six storage
nodes on one machine each ran 12 scan threads, on 26 cores. `up` now divides the cores among its nodes. That
change has not been timed.
