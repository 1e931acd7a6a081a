# Alerts through other people's evaluators

Skerry's manual offered vmalert, but a recent vmalert lost its alerts' state at each restart, Prometheus could not read from Skerry, and nothing said which query cost most.
We chose to serve the evaluators that people run, and to build none.

## default_rollup

`last_over_time` looks like the same function, and is wrong: vmalert ends an alert with a stale marker, which it passes over, so a resolved alert would return with its old start.
`default_rollup` is an instant selector with its own lookback. Storage nodes already had that, so no message changed.

Only vmalert 1.79.5 was at hand, which does not use it. A test replays the later releases' query and stale markers.

## Remote read

Clients merge sources by label order, so the answer must be sorted, and the gateway gathers it whole in both forms.

| Source of the points | Why not |
| --- | --- |
| An export's stream | It is unsorted, and breaks if a node dies in the middle of a region |
| The export's task, held until each node has finished. Built first, and never run | Storage nodes let exports pass their queues, relying on a gateway's limit of 32. Remote reads would have had no rank and no bound there |
| A range selector's task, keeping stale markers | Chosen. It has a query's ranks, retries and memory, and needed no code on the nodes |

The cost is a limit of about 15M points on a default gateway. A merge of sorted streams would lift it, but regions do not keep series in label order.

The sampled form is one Snappy block. A block is a length and then elements that refer only backwards, so it is compressed and sent 64 KiB at a time.
The chunks are compared with those that Prometheus 2.42 serves for the same samples. No real client of the streamed form was run, since that release only asks for samples.

Median ms of one run, the forms in turn. Two storage nodes, the log, a gateway and the client shared four cores. The 10,000 series had noisy values, and were flushed.

| Points | Samples | Chunks | A range selector as JSON |
| --- | --: | --: | --: |
| 200, of one site | 2.6 | 2.6 | 2.8 |
| 200,000 | 40 | 40 | 35 |
| 5M | 371 | 285 | 278 |
| 14M | 1,000 | 731 | 690 |
| 20M | 422, after 330 | 422, after 350 | 422, after 381 |

### Why Prometheus 2 and a gateway can differ

An independent test saw three of six queries differ between Prometheus 2.42 over remote read and a gateway. To find whose fault that was, a second Prometheus was given the same samples as Skerry.
They had gaps, resets, stale markers, NaN and infinities, in files and in buffers. Of HA pairs it got the merged series, from an export.
Three seeds each asked 443 expressions as 2,530 instant and range queries, half with samples on their windows' edges and half 3 ms later.

| Compared with the Prometheus that holds the samples | Queries |
| --- | --: |
| **Prometheus over remote read** gives the same digits | 7,584 |
| It differs in the last digits of a sum over a join, as the first does from itself when asked again | 6 |
| **A gateway** agrees to nine digits | 6,097 |
| It does once its windows and lookback are 1 ms longer, since release 2 closes their left ends | 1,067 |
| A separate calculation gives Prometheus' rate by release 2's rules, and the gateway's by release 3's | 345 |
| It does once the merged pair is stored as a plain series | 81 |
| Unexplained | 0 |

So closed windows were the main cause, but not the only one. Release 3 caps the gap before a window's first sample before it looks for a counter's zero, and release 2 afterwards.
And the last 81 are `rate` and its kin over a pair of random gauges, where a gateway [passes over a fall at a change of replica](../docs/ha-pairs.md#limits). Pairs of rising counters agreed.
Two of the test's three queries agree when asked 3 ms later. The third was such a rate, and then agrees as a plain series.

## Top queries

A ring of single reads would hold ten minutes of 220 reads a second only in about 35 MB. Rules repeat, so sums for each query and minute are kept instead.
A read's time leaves out its known waits in queues: the slow log had listed victims and causes alike.

## The recipe, under faults

`testing/system-tests/alerting-check` takes its settings from the manual's page. Two vmalerts ran 2,000 rules every 15 s, on a busy machine.

| Step | Result |
| --- | --- |
| Kill a storage node, a gateway, and one vmalert with its balancer and Alertmanager | 101 alerts fire; 0 of 22,520 evaluations failed |
| Start them again | 101 of 101 fire with their old times. Without `-remoteRead.url`, 0 |
| Kill the other machine | 102 fire; 0 of 15,128 failed. Each was delivered once, and none resolved |

A repeat at 3686afdd gave the same, with 0 of 22,680 and 0 of 15,020.

The first run failed, with 20 false alerts of missing feeders. Their `ALERTS` series showed that they fired 2.4 s after the first write and before any fault.
vmalert rounds its query's time down to the interval, which was before any data. The script now writes a point a minute back first, and checks the same things.
