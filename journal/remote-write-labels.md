# Remote write with 15 labels a series

The labels of a known series [are no longer parsed](known-labels.md).

## The problem

Our figures for remote write came from series with six short labels. Prometheus sends about 15, and every sample brings
them all. `skerry bench --labels 15` now sends such series, and a sample then took 2.4 times as long to parse. After
Snappy, its label bytes were walked five times: to find the labels, to copy them, to check for ASCII, to copy the key
into the row, and to find the partition label in it.

## How it was measured

One thread's CPU time, 100 requests of 2,000 samples, partitioned by `site`. The machine was busy, and two runs of the
same code differed by 30%, which first made me see a gain in a change that had none. So the versions were loaded side by
side into one JVM and run in turn, 45 times. Figures are medians in nanoseconds a sample. The first two columns are
from one run and the last three from another.

"Real" is 100 requests captured from Prometheus 2.42, which scraped itself as 60 targets with Kubernetes-like labels
into 8 shards. Its requests were not looked at while the code was written. The 2.0 bodies are the same series, encoded again.

| Body | Before | Tight loop | Tight loop | and skip to the partition label | and compare its name by bytes |
| --- | --: | --: | --: | --: | --: |
| 6 labels | 345 | 339 | 268 | 266 | 264 |
| 15 labels | 817 | 630 | 602 | 563 | 522 |
| 15 labels, 2.0 | 894 | 711 | 650 | 654 | 620 |
| Real | 814 | 601 | 595 | 541 | 543 |
| Real, 2.0 | 926 | 625 | | | |

- **The tight loop** (`039d8b3`). A short label holds its name and value just as a key does, each after a byte of length.
  One loop with its state in registers checks a label's frame and order, and copies it 16 bytes at a time. Anything else
  leaves the loop for one label and takes the general path, so errors are found by the same code as before. In 2.0 a
  label's two references are read from one word. Names that share eight bytes, such as `prometheus` and
  `prometheus_replica`, used to send the whole key to be sorted.
- **The skip** (`c70c7e8`). The parser notes how many bytes of the key sort before the first partition label.

Together they take a third off at 15 labels, and nothing at six. 1.5M randomly damaged bodies of 1.0, 2.0 and line
protocol gave the same rows, partitions and error texts before and after.

## Line protocol

The same steps, and one for timestamps. Nanoseconds a line:

| Lines | Before | Skip | Compare by bytes | 19 digits as three words |
| --- | --: | --: | --: | --: |
| Ten fields, grouped | 290 | 288 | 269 | 258 |
| One field | 156 | 148 | 136 | 125 |
| Shuffled, gzip | 483 | 486 | 452 | 451 |
| 15 labels | 685 | 643 | 604 | 593 |

## What gave nothing

None of these was committed.

| Idea | Result |
| --- | --- |
| Compare long metric names word by word, not with `Arrays.equals` | Real: 596 against 601. 15 labels: 643 against 630 |
| The library's Java Snappy in place of its native one | Real: 691 against 596. 15 labels: 693 against 643 |
| snappy-java 1.1.10.12 | Real, decompression alone: 182 against 149 |
| G1 regions of 4 MiB, since a request's 700 KB of rows is a humongous object | A profile gave the copy 15%, but most of that was the first touch of the heap. With the heap touched, 614 against 643, in separate runs |

## What is left

Snappy is a fifth to a third of the time, and the sender chooses it. The label loop is about a quarter. To get far
below this, a gateway must recognise a series by a hash of its raw bytes and never build its key, which needs a table
of every series at every gateway.
