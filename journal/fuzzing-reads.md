# Fuzzing reads at their widths

Earlier fuzzing of queries used short texts, and so missed requests whose cost grows faster than their length.

`ReadFuzzTest` draws queries, extra filters and remote reads with counts beside each limit, up to 65,537. It takes a query through planning, narrowing, coding and a storage node's lanes, and a remote read through decoding and parsing. `PredicateFuzzTest` does the same for the predicates of deletes. Each input must be taken or refused within 1 GiB of allocation and 10 s of CPU. Neither scans stored data or goes through HTTP.

| Run | Inputs | Found |
| --- | --- | --- |
| Seeded reads | 8,000 | Nothing |
| Jazzer, reads, 4 minutes | 30,000 | Nothing |
| Jazzer, predicates, 1 minute | 82,000 | Nothing |

All ran after the fixes to [filters](bugs/long_extra_filter_kills_gateway.md) and [remote reads](bugs/remote_read_cannot_be_stopped.md). The 400 seeds of every build also pass without those fixes, so each of those bugs has a test of its own.

Two finds were the fuzzer's own. Rewriting classes allocated 2 GB on the first input. A query with 800 KB of character classes allocated 3.8 GB, where one of that size takes 235 MB without the fuzzer. So the caps are 16 times as high under Jazzer.

An independent check found the caps of the seeded test, which every build runs, unchanged. The higher ones apply only under Jazzer, whose search therefore misses inputs that are less than about 16 times too slow.
