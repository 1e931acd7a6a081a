# The controller of 0.3.0, measured

Real processes on ten cores of a machine that other work shared, with 6 storage nodes, 480 regions, 1M
series and 500,000 shuffled points/s. No write failed and every point was read back. Each is one run of
`MovingAllDayTest` [at full size](../docs/testing.md#surviving-the-day), unless it says otherwise.

| Scenario | Took | Longest wait of a write |
| --- | --- | --- |
| Drain of 80 regions | 0.6 s | 48 ms |
| From all regions on one node to within 15% of the mean. A later minute saw no move | 52 s | 414 ms |
| Three nodes added, to within 15% of the mean, in 39 runs of 40 | 14 to 21 s | 39 to 328 ms |
| A region with 60% of the lines gets a node to itself | 7 s | 338 ms |
| Storage node killed | 0.13 s | 92 ms |
| Storage node and active controller frozen together | 1.2 s | 1.3 s |
| Every node of every role restarted in turn (`RollingRestartTest`, 600 regions) | 37 s | 581 ms |

One of the runs with added nodes was not even after two minutes. Its cause is unknown.

`RATE=50k testing/system-tests/many-nodes 1000` runs 1,000 storage processes, 13 log nodes, 80,000 regions and
400 topics, all with `--small` on one 32-core machine, in 49 GB. It was run once, with 50,000 shuffled
points/s. No write failed and every point was read back.

| Event | Result |
| --- | --- |
| Cold start | Every region writable after 95 s, with the CPUs full of starting JVMs |
| Calm | The active controller uses 23% of a core; the longest write waits 216 ms |
| Active controller killed | The longest write waits 266 ms; no region moves |
| 50 storage nodes frozen at once | The longest write waits 2.1 s |

`ScaleTest` in `controller`, at full size, counts the control plane's work at the same size in
simulation, with three controllers.

| Event | Messages | Bytes | Looks at a region |
| --- | --: | --: | --: |
| A calm second | 13,000 | 0.47 MB | 0 |
| Controller replaced, over 2 s | 26,500 | 3.2 MB | 160,000 |
| 50 nodes lose power, until all is served 1.1 s later | 18,300 | 0.57 MB | 12,100 |
