# OTLP and Parquet without an object for each point

All runs were on four cores of a 32-core machine at a load average of 30 to 60, which the default local cluster shared with
the load. They are single runs; compare within a row.

## OTLP

The generated protobuf classes, and a map of strings for each point, made 4,000 bytes of garbage a point. Much of it was
alive at each collection, so the gateway stood still for over a third of the time.

32 senders posted 5,000 points a request for 8 s after a warm-up of 10, beside a writer of one line. The shapes are one
resource with 10 metrics of 500 attribute sets (*SDK*), 500 resources of 10 metrics (*meters*), and no two points with the
same labels (*unique*). Remote write sent the same series in the same order. Millions of points a second, and the small
writer's p99:

| Shape | 0.4.0 | Walking the protobuf (43efba4) | With flat arrays (646ba51) | Remote write, in those runs |
| --- | --- | --- | --- | --- |
| SDK | 0.26; 950 to 1,070 ms | 2.3; 139 ms | 3.6 to 5.5; 56 to 113 ms | 2.3 to 2.6; 102 to 142 ms |
| Meters | 0.41; 636 ms | 2.0; 137 ms | 3.8 to 4.4; 58 to 74 ms | 6.2 to 6.3; 35 to 39 ms |
| Unique | 0.32; 723 ms | 0.3 to 0.6; 325 to 644 ms | 1.8 to 1.9; about 140 ms | 3.1 to 3.2; 71 to 89 ms |

The last two columns also have other changes to the write path and the collector's options. The parser alone, in ns of
CPU and bytes of garbage a point:

| Shape | 0.4.0 | 43efba4 | 646ba51 |
| --- | --- | --- | --- |
| SDK | 2,868; 4,001 | 248; 136 | 360; 112 |
| Meters | 2,747; 4,087 | 393; 289 | 298; 254 |
| Unique | 1,807; 4,035 | 896; 898 | 517; 680 |
| SDK, as JSON | 5,681; 6,647 | 1,982; 1,258 | 1,354; 1,238 |

OTLP beats remote write in the first shape because points of different metrics are gathered into one row. JSON is
rewritten as protobuf token by token, which took the library's JSON module and Gson out of the release.

**Wrong guess:** that less garbage would do. The first version made a fifth as much in the unique shape and still spent
7 s of 18 in pauses, because its rows were objects that lived until the request's end. As reused arrays it is under 1 s.

## Parquet

The library's record writer took each label of each row singly. Each export also claimed 16 MiB, so sixteen of them left
none for their pages, and all failed. 20M points of 50,000 series with four labels, which take 0.4 to 0.6 s as JSON:

| Design | Seconds | MB |
| --- | --: | --: |
| 0.4.0 | 20 to 23 | 32 |
| Own pages, the library's file writer; labels once for each series and page; plain floats in zstd (11e53ae) | 1.5 | 33 |
| The same at zstd's level 1 | 1.7 | 46 |
| Floats in Snappy | 1.3 | 61 |
| The same, with numbers taken in bulk (95a219b) | 1.2 | 61 |
| In bulk, with a dictionary of numbers, in zstd (5195c0f) | 1.2 | 28 |
| With its buffers reused (c31fe03) | 1.0 | 28 |

Sixteen at once now finish in 13 s. A small writer beside them had a p99 of 309 ms, 197 with exports at low priority, and
126 with the buffers reused; beside sixteen JSON exports it has 31. What is left is mostly the collector, which copies the
pages that wait for each export. Letting only two threads into the compressor at a time gave 105, which is within the
noise, and was dropped.

That try had left all the exports' pages waiting. Letting only four exports *begin* on four cores (bfc3937e) took the small writer's and reader's p99 from 148 and 154 ms
to 38 and 56, and the sixteen from 10.1 to 12.4 s. The collectors had used 7 CPU-seconds of those 10 s. Sixteen JSON exports have the same cause, and gave 104 and 268 ms in
that run. They take no turns, since their clients may be slow.

**Parsing every large OTLP request in the pool lost.** On a cold cluster it cut the p99 of the first 10 s from 580 and 878 ms to 181 and 389, but that of the next 10 s rose
from 85 and 87 to 100 and 128, at 2.0M points/s in place of 2.8M. These were single runs, and the change of five lines was not committed.
