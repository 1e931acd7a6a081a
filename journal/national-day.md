# The national day on separate machines

## The question

A national grid's day is 160M series, 10M points/s and 880 reads/s. Tidewire's day, with a fifth of the series and half the points, takes 9.5 cores and 28 GiB on twelve storage nodes,
and its generator two cores more. The national one does not fit on one machine of 32 cores with room for a zone's loss. A slice shows what a storage node costs, but not these:

1. What is the first limit when all of it runs: a gateway's loop, the log's network, the object store, or reads of the whole fleet?
2. How long do writes and rules wait when a machine or a zone is lost, and each heir has a large node's backlog to replay?

## Driving it from several machines

One generator checks an answer against what it has itself sent. With several, none knows the whole fleet.

| Option | Verdict |
| --- | --- |
| A whole small day from each generator | A read of "the fleet" would cover a quarter of it, which hides the dearest reads |
| One kind of sender on each | The same for substations, and the three are unequal |
| Generators tell each other of every batch | Exact, but it needs a protocol, and clocks that agree within a millisecond |
| **Each has a `grid` label of its own, and reads of the fleet match all and group by it** | Chosen. The store does the whole work, and each generator checks its own groups |

The cluster's CPU time and memory come from `tools/bench/machine-meter` on each machine, which also times echoes between them. Scraping `/metrics` would have cost the nodes CPU, and lost them during a partition.
