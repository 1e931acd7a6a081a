# Long queries queue, and short ones pass

The order of arrival is superseded by [ranks and turns](overload.md).

## Problem

Every scan took turns with every other. So 30 fleet-wide sums all timed out together, and a small query's second slice
waited behind slices that cannot be cut short. Runs are on six to eight cores of a shared machine at a load average of 17 to 90.

## Design

A scan's cost is not known before it runs, so each starts as short, in a wide lane. Once it has read 512K points or holds
a 32nd of the memory it needs one of a few places, given in order of arrival. With none free it drops all that it has, snapshots too,
and starts again in its turn. The count of selected keys counts as work, so a fleet-wide scan is found out at its first file.

These were reasoned against, and not built:

- Keeping a waiting scan's state: 300 of them would hold all the memory, and the write buffers.
- Judging by elapsed time: on a starved machine alerts would join the queue, and simulations would differ from production.
- Newest first under overload: a query needs every node, so all must choose the same order.

A scan that meets a lack of shared memory goes back to the head of the queue and gives up its place, so the number that
run at once falls until they fit. Time in the queue does not count toward the default 30 s, up to 120 s.

| Beside | Small query's p99, 0.3.0 | Now |
| --- | --: | --: |
| Four `sum(quantile_over_time(0.95, m[90d]))`; 17 ms alone | 442 ms | 30 ms |

| 300 sums over 2M meters | Finished | Small query's p99 | Write p99 |
| --- | --: | --: | --: |
| 0.3.0, 5 threads a node | 0; all nodes died | | |
| 5 threads a node, so 15 on 8 cores | 300, in 2.5 to 78 s | 121 ms | |
| 2 threads, beside 1M points/s | 230 within 120 s | 65 ms | 85 ms; 266 ms just before |
| 1 thread, beside 1M points/s, load average 90, before 96ec73e | 65 within 120 s | 104 ms | 249 ms; 85 ms just before |

A sum costs about a CPU-second here, so what finishes is set by the cores. The other work on the machine moved the write p99 more
than the queries did. No run had 5M points/s or a quiet machine.

An alert over the whole fleet is a long query, and queues like any other.

## Label values and series counts

`label/device/values?limit=10` over 2M meters took 4.0 to 4.8 s, since every value went to the gateway. Nodes now keep the lowest
eleven, and a file skips to the next length of value once one is too high: 33 ms. With `match[]` on one metric that
still scanned it, in 600 ms; looking up the region's lowest values first made it 59 to 74 ms. A label with one value took 30 ms
before and 80 ms after, in single tries. A buffer's keys are still read one by one.

`status/tsdb` is most needed during a leak, so it counts in bounded tables and with a sketch. Over 20M series it took 5.2 s, and
put 2,000,000 devices at 1,974,650.

## Turns for a gateway's memory

Storage nodes queued long scans, but a gateway failed whichever query asked for memory next. The fault suite's greedy
queries were never served, which looked like starvation. That guess was half wrong: `quantile_over_time` over all metrics
drops their names, so even alone it gets 422 for equal label sets. With a query that can be served
(`last_over_time`, 10,000 series, 601 steps, 32 clients for 10 s on a busy machine), 8 were answered and 109 got 503 after their scans had run.

Now a large query that is crowded out gives back its memory, queues, and runs again when it is the oldest. Queueing alone
would not do, since newcomers would crowd it out again, so they leave room for its whole share. Exports do not give way,
because they cannot begin again. The same 32 clients then got 46 answers and no refusal, in 19 s with the queue's drain.
Admitting by size beforehand was not tried: a gateway learns a query's size only from its answers.
