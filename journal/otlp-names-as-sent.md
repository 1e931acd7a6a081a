# OTLP's names as they are sent

## The problem

0.8.0 named OTLP's series as Prometheus does, and put every attribute of a resource on every series. Scripts and a real SDK showed five faults.

- The counters `jobs` and `jobs.total` were one series, and `increase` gave 10,055 for 20. So were the attributes `meter.id` and `meter_id`.
- Four workers with no id each sent a delta of 10, and the sum was 10.
- A password on a command line became a label that any reader saw.
- A Java service's body of 769 KiB got 413. Its resource had 1,742 bytes, and each of 32,000 keys repeated them.
- A delta histogram's series end like a counter's, so Grafana took their rate and showed no traffic.

The [notes](bugs/otlp_metric_names_merge.md) had proved that the first has no fix. That proof assumed that a sender which respells a name must go on in its series, which OpenTelemetry does not ask.
[The fix that failed](spellings-by-series.md#otlp-built-and-taken-out) renamed by the order of arrival. Here a name depends only on the request.

## Names

Names and keys are stored as sent. Skerry adds four endings, so a name that has one already gets another underscore. A first prototype of just that, with no setting, ended both scripts on names.
Units are no part of a name any more, so a second metric that differs only in its unit or kind is refused within a request.

Retention rules, partition labels and erasures name the old spelling. A silent switch would let points expire early, so the naming is a setting that only a new cluster gets by itself.
The list of what a switch bears on goes by names alone, and so may be too long: no stored series says which protocol it came by.

## What describes a resource

These were argued, and only the last was built.

| Option | Against it |
| --- | --- |
| Promote a short list of attributes, as Grafana Cloud does | Two meters that differ in `meter.id` would merge, as they [did in 0.4.0](otlp-identity-and-exact-copies.md) |
| Leave out `process.*` and `telemetry.*` | Two workers that differ only in `process.pid` would merge |
| Leave them out only if there is a `service.instance.id` | A restart would keep its series. But workers that fork, or get one id from their pod, would merge |
| **Leave them out, and keep their hash** | One more label, and a restart with a new pid still begins new series |

I began by taking the pid for a description. OpenTelemetry's conventions list it as a process's *identity*, and a series that outlives a restart cannot be had together with workers that never merge.
`info()` matches on the hash too. Without that it gave every worker of a job the pid of the one that reported last.

A command line may be all that tells two containers apart, since both have pid 1. So it counts in the hash, but as a digest keyed by the cluster's id. With a plain hash, a reader of `target_info` could test passwords.
The cost is that two clusters give one such process different hashes.

## Deltas

They are refused unless the resource names one process. The prototype asked for `service.instance.id` alone. But the JavaScript SDK 2.12, with its process and host detectors, sent a pid and a host and no id, and those are enough.
With no detectors it got the 400, and passed on its text. Cumulative sums are not refused: that would turn away such defaults, and stays [a limit](limits-without-a-fix.md).

Ending a delta histogram's names in `_delta` would stop tools from taking a rate, but not in upgraded clusters. So `/api/v1/metadata` lists them as gauges, and `rate` warns.
Both go by the name, and so also catch a Prometheus histogram whose own name ends in `_delta`.

## A share that fits no log entry

This describes 0.9.0. Such a share is now [logged whole](otlp-batches-whole.md).

Exact names shrink that service's keys, but an upgraded cluster keeps them, and a batch of 8,192 points can pass 48 MiB either way.

| Option | Against it |
| --- | --- |
| Keep the 413 | Exporters drop the batch, and nothing in their settings shows its size here |
| Raise the limit towards a message's 128 MiB | It moves the limit only a little, and the log's and storage nodes' memory is sized by it |
| Send the parts as separate writes | A later one could be refused after the first is stored. A sender that gives up after 5 s might never get through |
| Define the keys in earlier entries, and log the rows as one | It stays atomic, and is the right end. It needs a new frame, so it waits for [numbers that gateways keep](formats-of-level-6.md#numbers-that-gateways-keep) |
| **Admit it whole, and send that region several batches** | A reader can see some of them before the answer, and a 504 can leave some |

Only OTLP may be divided, and only a share that used to get 413. My first version (89c8b53c) divided every protocol's, which deleted a check but weakened P3 for senders who can foresee their size.
`WriteInPiecesTest` puts a move, a split, a power loss and a 504 between two pieces. At the real size it ran the simulator out of heap, so the rows now carry their limit.
The first tests missed the gateway's letting go of a slow write's answered rows, which renumbers them. One now fails without that guard.

### What a test on real processes found

- **A token at its limit on new series ended the gateway.** Its known rows were built anew, and lost the mark that lets them be divided. Their one message then passed 128 MiB.
- **Most pieces were dropped.** All were sent at once, and the network queues 64 MiB for a node, or 32 with `--small`. Only inquiries brought the rest, close to the 22 s after which a write gets 504.
- **A collector's default batch still got 413** with Prometheus' names. The gateway held each row's key whole, and 8,192 points passed a third of its buffer.

A node is now sent 16 MiB of pieces at a time, and a region's next ones wait until it has answered and has room. Past 16 MiB of rows, a key is kept as its difference from an earlier one.
These are that Java service's histograms into one region, each sent twice, in one run on a machine with a load average of about 45:

| Points | Before | Frames dropped | Now |
| --- | --- | --: | --- |
| 8,192, exact names | 8.7 s, 4.0 s | 13 | 4.6 s, 1.5 s |
| 4,500, Prometheus' names | 19.6 s, 17.3 s | 56 | 3.6 s, 1.6 s |
| 8,192, Prometheus' names | 413 | | 4.6 s, 5.5 s |

None is dropped now. The first two rows' gain is the pacing's, and the third needs both changes. I first meant to pace by whether the link is busy, but that says nothing of its queue.
Pacing every write would have changed failovers, so it is only for rows that may be divided.

**What is left.** The log and the storage node must still take each key whole, so 512 MiB spelled out stays as the bound on one request's work. A default batch meets it at about 3.5 KB of labels, by arithmetic. With exact names this service has 600 bytes.

## `__type__` and `__unit__`

Prometheus can add these to what it sends, and a counter over a gauge then matched nothing. Dropping them on arrival would merge series and mend no stored ones.
Ignoring them in the matching is easy, but the quickest join pairs equal stored keys within a region. A probe for such series would cost every rule a read.
So that join stops at the first one, and the gateway plans again without it. Other queries pay a look at one byte of each key, and these pay for a scan that is broken off. Functions still keep the labels, unlike Prometheus'.

## Cost

See [the parsers' times](untimed-lines.md#cost).

## The rules in 0.9.0

These add to [the manual](../docs/writing.md).

A success is a 200, whose `partialSuccess` counts the points that were left out, such as exponential histograms, or that a later point of the request replaces.

| What is sent | Is stored as |
| --- | --- |
| A histogram or a summary | Series that end in `_count`, `_sum` and `_bucket`. A name that already ends so, or in `_delta`, gets one more underscore, and so does `target_info` |
| Two metrics of one name and scope, with another unit or kind | The first. The other is left out if they come in one request |
| The service | `job` and `instance` |
| The scope | Labels that begin with `otel_scope_` |
| An attribute | A label. If a resource's clashes with a point's, it becomes `exported_NAME` |
| What only describes a resource: `process.*`, `telemetry.*`, `os.*`, `webengine.*`, `host.arch`, `host.cpu.*`, `host.image.*`, `container.image.*`, `container.runtime*` and `container.command` | Labels of `target_info` alone, unless they are partition labels. Every series has their hash as `otel_resource`, so a new `process.pid` begins new series |
| A command line: `process.command_args`, `process.command_line`, `process.title`, `container.command_args` and `container.command_line` | Only a digest, since it can hold a password. Its key is the cluster's id, so such a process begins new series in a restored cluster |

To use a description, write `info({"process.cpu.time"})`, or join `on (job, instance, otel_resource)`.

Two processes' deltas would replace each other, so they are left out unless their resource has `service.instance.id`, `faas.instance`, or `process.pid` together with the name or id of a host or pod, or with `container.id`.

A cluster from before 0.9.0 translates names as Prometheus does, but keeps letters outside ASCII. The counter `http.sent`, in bytes, is then `http_sent_bytes_total`, and every attribute is on every series, command lines too.
Names that become one, such as `meter.id` and `meter_id`, share a series.

A partition label cannot change: series that no longer have it are spread by all their labels.

Labels are texts, so the attributes `1` and `"1"` name one series, and so does one attribute on a resource and on a point. A sender that makes such a change goes on in its series.
