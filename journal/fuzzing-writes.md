# Fuzzing writes to their widths

Earlier fuzzing mutated bodies of a few hundred bytes, and stopped at the parser. So it never met [a label of 16 KiB](bugs/long_json_label_crosses_dbs.md), nor saw what an accepted row did to a flush.

## The design

The fuzzer's 200 bytes are choices, and not a body. One byte picks a length or count within a few of a width: 128 and 16,383 for texts, 262,143 for values, 2,048 for a group's streams, and so on. `WideRequest` spells them as lines, JSON lines, either remote write or either OTLP, and may then damage a few bytes.

`WideWrite` takes what is accepted through a simulated cluster: the gateway, the log, a loss of power and a replay, a flush, two resends by number, and a second flush. Every key must be well formed and have the request's `db`. After each step a read must give what was parsed.

| Run | Inputs | Found |
| --- | --- | --- |
| The 48 seeds of every build, with the check of a label's length taken out | 48 | A failure |
| Random choices, in 1 GiB | 7,910, of which 4,980 were stored | No wrong answer and no crash. Slow reads, below |
| Jazzer, guided by the simulator's own classes only | 4,317 | Nothing |
| Jazzer, guided by all classes | 1,017, at two or three a second | Nothing |

## Wrong turns and limits

- The first runs were out of heap 15 times. Those that were looked into were the simulated disks, which hold three copies of the log in the heap. Requests with over 6 MiB of rows are now only parsed, so the limits on a whole request are left to the system tests.
- Jazzer instruments only the module under test unless `jazzer.instrument` says more. Its coverage was 479 edges without that, and 25,800 with it.
- JUnit applies `@Timeout` to the whole run of a fuzzer, so the test times each input itself.
- The oracle is the parser's output, so a parser that misreads a value passes. `ParserFuzzTest` and the random tests of each parser cover that.

## Reads of thousands of replicas

The slowest inputs gave one series thousands of values of the replica label. A read compares each copy with all earlier ones, so its time is quadratic in them. On a real cluster and a busy machine, one series with 16,000 replicas of three samples took 3.4 s to read, and with 4,000 under 1 s. This is [partly fixed](bugs/many_replicas_read_slowly.md).
