# A day as real senders send it

## The problem

[The first day](the-day.md) reported 0.69M points per CPU-second on 12 nodes, and 0.39M on 150. A day of the same size that was written independently, from the job's description alone, got 0.37M and at best 0.25M from the same release.
Its profile showed why. Two optimisations did not work on it at all: the threads that batch writes did 0.4% of the HTTP work, and every log node led. A gateway spent 830 ns on a remote-write sample.
So the benchmark rewarded work that users would not have felt. [The manual](../docs/benchmarks.md#tidewires-day) has the new day and its figures.

## What real programs send

Prometheus 2.42, vmagent 1.79.5 and vmalert 1.79.5 were run against a server that printed their requests and refused them for 12 s. The rest was read.

| Program | Found | Source |
| --- | --- | --- |
| Prometheus | Its headers. 2,000 samples a request, up to 50 shards, and pauses from 30 ms to 5 s | The capture; the defaults in OpenShift's manual for `queueConfig` |
| Its timestamps | Only a jitter of up to 2 ms is rounded away. Allowing 10 ms saved one production server 30% of its bytes, so more is common | prometheus/prometheus, pull requests 7976 and 9283 |
| vmagent | Whole scrapes, up to 10,000 samples a request. Pauses of 2, 4 and 8 s | The capture, its log and `-help` |
| vmalert | A rule's time is the start of its interval, 11 s earlier in the capture | The capture |
| Telegraf | `org` and `bucket` in the URL, gzip by default, a timeout of 5 s, and a flush every 10 s | `sample.conf` of its `influxdb_v2` output, and a published log |
| InfluxDB's clients | A first pause of 5 s that doubles up to 125 s, unless `Retry-After` is given | `WriteOptions` of the Ruby and Dart clients |
| nginx | Takes the connection that fell idle last, whatever it carried, and closes one after 1,000 requests | `ngx_http_upstream_keepalive_module.c` |
| HAProxy; Envoy | Shares idle connections among clients by default; gives each request its own `X-Request-Id` | The manual's `http-reuse`; published echoes of requests |
| Grafana | Headers that name the board and the panel | grafana/grafana, issues 93992 and 122452 |

**These are assumptions.** Nothing public said how head-end systems batch their writes to a time-series store, so they keep the first day's shape, with an InfluxDB client's retries.
The bridge that posts each meter's message, the share of each sender, the other timeouts, the limits on requests in flight and the number of the fleet's readers are judgement too.
All were fixed before the first run at full size, and none was changed after it.

## What was decided

**Many small requests.** 20,000 substations each post their own 250 points, and 40,000 meters their own ten. That makes 10,900 writes a second, against 3,100.

**One pool for everything, inside the generator.** A real proxy would have taken cores from the machine under test, and the store sees only its connections and headers.

**A virtual thread for each request.** The old senders had 1,056 connections and a thread for each, so a slow store slowed them, and they retried after 200 ms.
Now 22,000 agents keep their schedule over up to 6,500 connections, hang up at their timeouts, and pause as their programs do.

**Floats of 17 digits, without formatting a double.** A reading is still a scaled integer, so its text is cheap. The checker needs the double that this text parses to, and one division is sometimes off by a bit.
Dividing the remainder too, with a fused multiply-add, gives the right one.

**An hour behind the boards.** The options were:

| Option | Why not |
| --- | --- |
| Warm up for an hour | 32 core-hours for each run |
| Load the whole hour first | 18G points. The thin hour's 0.6G take 38 to 75 s |
| Load only what small boards show | A graph of the fleet would stay empty |
| One reading in 4 minutes elsewhere | By arithmetic, too few points for the result cache to keep a region's part of that graph. The benchmark would have made up a cost |

So the hour is dense where a board looks closely, and thin elsewhere. Its points are passes below zero of the same fleets, so both checks cover them.
At first the boards met it with cold caches. On a quarter of the day, on busy cores, 293 panels were then refused in the first 30 s. With each board opened once beforehand, none was.

**Corrections come 15 s later,** and not 50 requests later, when no reader had yet seen the old value. Half of the rules ask for the start of their interval, and half for the current second. A store that keeps only latest values would do well on the second half alone.

**Faults are the generator's own,** since it must know their spans. Waits and cost leave those out, but refusals count from the first second.

## The result

| 0.8.0 | The first day | The independent day | This day, medians of three |
| --- | --- | --- | --- |
| 12 nodes: M points per CPU-second | 0.69 | 0.37 | 0.36 |
| Cores: gateways; log; storage | 2.6; 0.8; 3.3 | 13.8 in all | 5.1; 1.5; 6.9 |
| The slowest sender's p99, ms | 56 | 215 | 163 |
| 150 nodes: M points per CPU-second | 0.39 | 0.25 at best | 0.23 |
| Cores | 2.8; 1.9; 7.2 | 18.9 in all | 5.4; 2.6; 12.4 |
| The slowest sender's p99, ms | 137 | 1,172 | 513 |

The first day's figures are of f2944cf2, an earlier commit. The changes were not measured one by one. The first run of each shape was on another machine of the same kind than the other two. No run was left out, and each had a seed of its own.

- **Every log node leads,** on 12 nodes too. No slice showed that.
- **The first run on 150 nodes began up to 8 s behind,** and took 50 s to catch up, with 68 writes refused. It is near its limit, and more than a minute of warm-up may be needed on a slower machine.
- **The balancer made 1,658 to 2,380 moves** in each run on 150 nodes, the loading included, beside the 1,200 that were asked for.
- **Two minutes flatter by about a tenth.** One run of nine minutes on 12 nodes ended at 0.32M. Its storage nodes took 9.3 cores against 6.9, and only one file had been merged.

## The generator

It takes 4.0 to 4.5 cores, where the old one took 2.2. Rendering bodies alone took 2.4, of which remote write was 1.5. libdeflate in place of the JDK's zlib took gzip from about 0.7 cores to 0.35.
Encoding each label's constant part once gave no gain that showed through the noise. Writing Snappy's stream directly would be cheaper, but the gateway would then decode something that no agent sends.

## What it still does not show

- Merges, unless the run is long. The earlier hour lies in few files, and its thin part makes a cold read of the fleet cheaper than in life.
- Rules over five minutes have only the run's own minutes at full density, and there is a gap while the hour loads.
- Tokens, TLS, OTLP, HA pairs, timestamps finer than a millisecond, and boards' lists of label values.
- Agents that are behind send larger requests. These resend the same ones.
- A board of the fleet is refreshed 12 times in a minute, so its p99 is its worst.
- A fair run of the peer. On a small slice VictoriaMetrics' points read back right, but 2 of 1,005 answers were outside the check's bounds, as [a few were before](the-day.md#a-slice-beside-victoriametrics).

## A wrong rate that was probably the checker's

One run on 150 nodes, with stolen cores and three stalls, reported one wrong value among 57,283 answers: a zone's `sum(rate(…[1m]))` was 41660.7254 for 41660.9841. All 8.9M exported points were right.

A rate is stretched to the window's edge unless that is 1.1 gaps away. The checker worked that out in milliseconds, and Prometheus and Skerry do so in seconds. At exactly 1.1 gaps they rounded differently in 253 of 580 cases that were tried, 199 of them in the direction that was seen.
The difference is then a hundredth of one reading's growth, so 0.2587 fits a counter that grows by 26 of the possible 1 to 60. The checker now admits both at a tie.

That does not prove the cause. One missing point at the window's edge would give a difference of the same size, and the run's series were not kept. The first guess, a gap of exactly 1 s, was wrong: both round that alike.

A second report, from before that fix, supports it. A busy site's rate over five minutes was 720.26261 for 720.22662. There a tie is worth 0.002 of a reading's growth, which gives 17.995, and every counter's growth is a whole number.
