# The day beside 0.9.0, after the work on speed

The aims were 1.3 times 0.9.0's points per CPU-second on twelve nodes and 1.5 times on 150, with a p99 of 50 and 100 ms. **They are missed.**
The one quiet turn on twelve nodes gave 1.04 times, and a p99 of 50 to 58 ms against 60 to 67. On 150 nodes the host was too busy to show anything but a slower start of `up`, which now [compiles more before the load](warm-up-and-profiles.md).

## Twelve nodes: 0.9.0 against e13d0a97

`tools/bench/day bin/skerry twelve --warmup 60s --duration 30s --seed 1`, after `bin/skerry --version && bin/skerry train`. 32 cores (AMD EPYC), turns alternate, 0.9.0 first, none discarded.

**The host was busy in the first three runs (two of 0.9.0, one of new), so the medians' ratio of 1.41 is no gain.** Only the third turn was quiet for both: 0.704M against 0.729M.

| Runs in their order | 0.9.0 | New |
| --- | --- | --- |
| Exit code | 0, 0, 0 | 0, 0, 0 |
| Host's vcpu wait, s | 333.0, 284.8, 2.0 | 443.4, 35.7, 1.6 |
| Cores the host took in the measured time | 4.1, 3.7, 0.0 | 3.4, 0.0, 0.0 |
| M points per CPU-second | 0.488, 0.482, 0.704 | 0.592, 0.687, 0.729 |
| The same without the last flush | 0.524, 0.510, 0.760 | 0.625, 0.738, 0.788 |
| Cores | 9.5, 9.8, 6.6 | 8.0, 6.8, 6.3 |
| controller | 0.1, 0.1, 0.0 | 0.1, 0.1, 0.1 |
| gateway | 3.7, 3.9, 2.6 | 3.3, 2.8, 2.5 |
| log | 1.2, 1.1, 0.7 | 0.9, 0.7, 0.7 |
| storage | 4.6, 4.7, 3.2 | 3.7, 3.3, 3.1 |
| GiB resident | 30.8, 30.7, 30.5 | 30.6, 31.0, 30.7 |
| Telegraf, p50/p99 in ms | 39/102, 42/121, 31/61 | 36/90, 31/51, 30/50 |
| Influx client | 39/101, 41/121, 31/61 | 35/91, 31/51, 30/50 |
| Prometheus | 43/129, 46/148, 33/66 | 39/116, 34/59, 33/57 |
| vmagent | 47/134, 49/141, 35/67 | 42/112, 35/60, 34/58 |
| Head-end | 45/143, 47/169, 34/65 | 38/93, 34/60, 33/58 |
| Meter bridge | 39/102, 41/120, 31/60 | 35/89, 31/51, 30/50 |
| A site's rule | 12/57, 13/52, 8/21 | 10/39, 8/21, 8/20 |
| Another rule | 19/103, 20/85, 12/36 | 18/62, 13/38, 12/39 |
| A fleet's rule | 120/238, 102/192, 60/102 | 96/182, 65/120, 60/185 |
| A whole group | 135/478, 147/420, 86/172 | 113/324, 87/185, 82/171 |
| A panel | 23/179, 25/132, 14/59 | 19/170, 14/73, 13/66 |
| A whole board | 35/180, 36/132, 22/59 | 31/162, 22/73, 20/69 |
| A fleet's board | 300/470, 343/483, 142/187 | 232/314, 157/248, 164/198 |
| Latency aims missed by | all 6 senders, all 6, none | Prometheus and vmagent, none, none |
| Refused or failed, any class; moves failed | 0, 0, 0 | 0, 0, 0 |
| A move's pause, p99 in ms | 46, 65, 37 | 73, 13, 42 |
| Moves for balance | 37, 11, 7 | 258, 274, 8 |
| Answers wrong, of 22,755 | 0, 0, 0 | 0, 0, 0 |
| Check of 32.8M points | passed in all | passed in all |
| Ready in, s | 34, 33, 25 | 31, 34, 23 |

Every run wrote 5.00M points/s.

## 150 nodes: 0.9.0 against 9c7eec06

`tools/bench/day bin/skerry full --warmup 60s --duration 30s --seed 1`, same build and order. **There was time for only two turns.**

**The host took about 10 of the 32 cores in every run. Both commits were overloaded and missed the aims, so this compares no speeds.** Only new's second run had merges. The cause was not checked.

| Runs in their order | 0.9.0 | New |
| --- | --- | --- |
| Exit code | 0, 0 | 0, 0 |
| Host's vcpu wait, s | 1234, 1761 | 1656, 1874 |
| Cores the host took in the measured time | 10.0, 9.9 | 9.6, 9.5 |
| M points/s written | 5.45, 5.02 | 5.01, 4.98 |
| M points per CPU-second | 0.291, 0.287 | 0.326, 0.270 |
| The same without the last flush | 0.340, 0.329 | 0.372, 0.308 |
| Cores | 16.0, 15.3 | 13.5, 16.2 |
| controller | 0.2, 0.2 | 0.1, 0.1 |
| gateway | 4.4, 4.2 | 4.1, 4.0 |
| log | 2.2, 1.7 | 1.6, 1.5 |
| storage | 9.3, 9.2 | 7.7, 10.5 |
| GiB resident | 62.5, 61.4 | 61.8, 62.8 |
| Telegraf, p50/p99 in ms (refused/failed over the whole run, if any) | 2742/4497, 191/625 | 109/676, 242/630 |
| Influx client | 2802/4542, 191/629 | 109/673, 241/630 |
| Prometheus | 6730/9667 (829/3297), 247/985 (250/0) | 137/915 (2/0), 337/796 (313/0) |
| vmagent | 910/2527 (81/0), 241/958 (33/0) | 133/887, 316/752 (26/0) |
| Head-end | 959/2615 (120/0), 254/1087 (58/0) | 181/928 (1/0), 347/861 (52/0) |
| Meter bridge | 3391/5014 (0/3611), 191/629 | 109/676, 240/628 |
| A site's rule | 381/974, 113/506 | 51/540, 158/503 |
| Another rule | 823/1778, 194/894 | 95/956, 314/858 |
| A fleet's rule | 2263/5161, 1830/3731 | 849/2836, 1777/6435 |
| A whole group | 4127/10346, 1423/4887 | 676/3971, 1875/5616 |
| A panel | 965/6177 (357/0), 182/2337 (1/0) | 97/1793 (5/0), 269/6283 (139/0) |
| A whole board | 1774/7299 (101/0), 316/2572 (1/0) | 158/1793 (3/0), 450/6562 (51/0) |
| A fleet's board | 5710/12190 (3/0), 2337/9257 | 1930/4461, 7262/11551 (3/0) |
| A move's pause, p99 in ms | 257, 157 | 158, 190 |
| Moves failed | 10, 0 | 0, 0 |
| Moves for balance | 802, 137 | 770, 1199 |
| Moves for sickness | 2858, 0 | 0, 0 |
| Compaction files | 0, 0 | 0, 1744 |
| Answers wrong | 0 of 22,398, 0 of 22,754 | 0 of 22,750, 0 of 22,616 |
| Points check | passed (32.4M), passed (32.8M) | passed (32.8M), passed (32.8M) |
| Ready in, s | 86, 92 | **126, 128** |
| Earlier hour loaded in, s | 57, 79 | 71, 81 |
