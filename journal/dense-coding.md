# The dense coding, and why half of VictoriaMetrics is out of reach

## The problem

The aim is half of VictoriaMetrics' bytes a point, losslessly. With long series of the load generator,
Skerry took 0.63, and VictoriaMetrics 0.96 after a forced merge. No data of another kind had been tried.

## The bound

A generated reading is a level, a wave or a growth, and uniform noise. Nothing short of knowing the
generator's hash predicts the noise, so the logarithm of its range is a lower bound. A counter's range
is itself drawn, so it has the mean of the logarithms.

| Field | Range | Bound, bits | Quick coding | Dense coding |
| --- | --: | --: | --: | --: |
| voltage | 12 | 3.58 | 4.65 | 4.21 |
| current | 120 | 6.91 | 8.08 | 7.65 |
| power | 400 | 8.64 | 9.86 | 9.47 |
| energy | 1–60 | 4.54 | 5.32 | 5.21 |
| frequency | 5 | 2.32 | 3.13 | 2.88 |
| power_factor | 3 | 1.58 | 2.72 | 2.11 |
| reactive_power | 60 | 5.91 | 7.10 | 6.68 |
| temperature | 2 | 1.00 | 2.36 | 1.95 |
| energy_exported | 1–25 | 3.35 | 4.00 | 3.89 |
| status | 1 | 0 | 0.10 | 0.10 |
| Mean | | **3.78** | 4.73 | 4.41 |

That is **0.473 bytes a point**, with timestamps, keys, levels and corrections free. VictoriaMetrics'
forced merge of 20k series gave 0.96, 0.92 and 0.905 in three runs, so half is 0.48 to 0.45: at the bound
or under it. No lossless store can meet the aim on that row.

Where the bytes of that row went, from its files:

| Bytes a point | Values | Chunk headers | Timestamps | Keys and labels | Index | All |
| --- | --: | --: | --: | --: | --: | --: |
| Quick | 0.604 | 0.010 | 0.012 | 0.001 | 0.001 | 0.627 |
| Dense | 0.566 | 0.010 | 0.012 | 0.001 | 0.001 | 0.589 |

So cheaper chunk headers could give under 2%, and were not built.

## Real data was the larger gap

I ran the numeric columns of five public sets through the value coder, in chunks of 256:

| Set | By | Points |
| --- | --- | --: |
| Appliances: `testing.csv` of LuisM78/Appliances-energy-prediction-data | Candanedo, Feldheim and Deramaix, 2017 | 143,028 |
| ETT: the hourly transformer readings of zhouhaoyi/ETDataset | Haoyi Zhou and others | 243,880 |
| NAB: the real series of numenta/NAB, of which CloudWatch and Tweets are shown | Numenta; Ahmad, Lavin, Purdy and Agha, 2017 | 321,206 |
| Occupancy: LuisM78/Occupancy-detection-data | Candanedo and Feldheim, 2016 | 123,360 |
| SKAB: the test bed of waico/SKAB | Katser and Kozitsin | 449,250 |

The quick coding took 56 bits for an ETT reading. Those are three-digit decimals that once passed through
single precision, such as 12.324000358581545. Others have 0.20199999999999999, or a sensor that counts in
steps of 0.067. The generator has none of this, so it had hidden a loss of two to five times while I
looked for 10%.

## Options

Bits a value, and in brackets the generator's ns a value to write and to read, on a busy machine. From the
third row on, each is the second with one thing changed. I designed the
transforms after looking at these sets.

| Coding | Generator | Appliances | ETT | CloudWatch | Tweets | Occupancy | SKAB |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Quick | 4.73 (5, 2) | 31.7 | 56.2 | 20.5 | 4.61 | 16.9 | 13.8 |
| The first dense coding | 4.31 (21, 6) | 14.5 | 10.5 | 9.9 | 4.28 | 9.5 | 9.7 |
| No near decimals | 4.31 | 21.7 | 29.9 | 12.6 | 4.28 | 10.2 | 9.8 |
| No ranks among distinct values | 4.31 | 23.4 | 13.2 | 12.2 | 4.28 | 14.7 | 10.9 |
| No prediction or entropy coding | 4.76 (7, 2) | 15.6 | 12.1 | 11.0 | 4.62 | 10.0 | 10.0 |
| Only the last value as predictor | 4.63 (15, 4) | 14.9 | 10.9 | 10.4 | 4.49 | 9.7 | 9.9 |
| Chunks of 1,024 | 4.13 | 13.4 | 8.7 | 9.8 | 4.19 | 9.0 | 9.6 |
| No flat-topped distributions (`5c78ba1`) | 4.36 | 14.5 | 10.5 | 9.9 | 4.28 | 9.5 | 9.7 |
| **Dense:** that, with a search once in 8 chunks | 4.41 (12, 6) | 14.4 | 10.4 | 10.0 | 4.34 | 9.5 | 9.8 |
| **Thrifty:** dense where it saves a bit | 4.70 (6, 2) | 14.4 | 10.4 | 10.1 | 4.57 | 9.5 | 10.1 |

- Flat-topped distributions suit the generator's uniform noise and did nothing for any real set, so they went.
- Chunks of 1,024 save 1% to 17%, but a read of the latest value would decode four times as much. They were
  tried in the value coder only.
- The entropy coder is tANS with 168 fixed tables, so a chunk stores no histogram and a reader builds no table.
  An adaptive binary coder, and lines that bend where the generator's wave does, were not built.
- Awkward floats cost 50 to 160 ns a value to write densely, against 5 to 27 quickly. Reading them costs up to
  6 ns more.

Five tables of vega/vega-datasets, fetched when the code was final, gained far less. Their decimals are mostly clean.

| Bits a value | weather | seattle-weather-hourly-normals | sp500-2000 | us-employment | co2-concentration |
| --- | --: | --: | --: | --: | --: |
| Quick | 7.79 | 3.71 | 26.9 | 8.21 | 8.47 |
| Thrifty | 5.88 | 3.52 | 24.7 | 8.19 | 8.47 |
| Dense | 5.88 | 3.20 | 24.7 | 7.72 | 8.60 |

The last is larger dense than quick: seven chunks in eight take the last search's choice without trying the quick forms.

## When to pay for it

Points per CPU-second matter more than bytes, so flushes never do. My first rule was every merge whose output
stays. I expected a few percent of CPU. With the first dense coding, a profile of a long run with 3M series
showed it at 12% of the whole cluster's, to save 8% of the bytes of values. All of a busy region's points end in files
that stay, so that cost grows with the ingest rate.

Now such merges are thrifty: about 1 ns more on short decimals, and nearly all of the large gains. Only the
merge at a window's end is dense throughout, and for long series that is at most 43 MiB a region. **So a busy region with data like
the generator's stays near the quick coding's size.** Recoding everything at the window's end was not built: it
would cost more in all, and only hide that from short benchmarks.

The first run on a cluster gave 0.595 and not 0.589. Several regions had one flush with over 7/8 of their points, which no
rule merged. The manifest now marks files with the quick coding. Recoding all of those raised the write
amplification of a month of tiny files to 5.7, past its test's limit of 5, until merges across windows were
allowed to be the last ones too.

## Real data on real processes

All five sets as line protocol, rows one second apart, in four flushes to one region: 1,280,724 points of 456
series. Then the window was ended, and every point was read back and compared. One run each.

| Store | Bytes a point | Values that came back changed |
| --- | --: | --: |
| Skerry before, merged | 3.02 | 0 |
| Skerry, flushed | 2.99 | 0 |
| Skerry, merged | 1.33 | 0 |
| VictoriaMetrics 1.79.5, after a forced merge | 1.81 | 318,425 |

That is 74% of the size in a store that changes a quarter of the values: not half either.

## What the new format broke

A rolling upgrade under load failed. The first new storage node wrote a manifest that old ones refuse, and when it was
killed its regions went to old nodes and stayed unwritable. I had thought only of new code reading old data.
Holding the new formats back until every node is new needs a switch for the whole cluster, which was not built. The
release takes a full stop instead, and its nodes refuse older peers.

## Sizes beside VictoriaMetrics

Bytes a point on the load generator's data, indexes included, beside VictoriaMetrics 1.79.5. One run
each, with every point read back from both.

    tools/bench/bytes-per-point --series 1M --points 100M --interval-rate 5k

| Series | Points | Skerry | After its window | VictoriaMetrics at rest | After its forced merge | Share of that after the window |
| --- | --- | --: | --: | --: | --: | --: |
| 1M | 100M | 0.68 | 0.65 | 5.29 | 2.42 | 27% |
| 100k | 100M | 0.63 | 0.60 | 1.57 | 1.17 | 51% |
| 20k | 200M | 0.63 | 0.59 | 1.00 | 0.90 | 65% |

The data's noise alone takes [0.47](dense-coding.md#the-bound). VictoriaMetrics' sizes vary from
run to run with how far it has merged, by up to a half.
About 2% of the points are corrections or resends. VictoriaMetrics keeps and counts both copies.

## The rules in 0.9.0

These add to [the manual](../docs/files.md).

### Sizes beside the peer, before 0.7.0

These are bytes a point on the load generator's data, with indexes, from one run of each store. The data's noise alone takes [0.47](dense-coding.md#the-bound).

    tools/bench/bytes-per-point --series 1M --points 100M --interval-rate 5k

| Series | Points | Skerry | VictoriaMetrics 1.79.5 | After its forced merge |
| --- | --- | --: | --: | --: |
| 1M | 100M | 0.73 | 5.29 | 2.42 |
| 20k | 200M | 0.63 | 1.00 | 0.90 |

Skerry's sizes were the same after the day had settled. VictoriaMetrics' vary by up to a half between runs, and it keeps both copies of the 2% of points that are resent or corrected.
