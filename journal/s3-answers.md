# What an answer from S3 proves

## Status 200 does not confirm a change

**Problem.** A service may send status 200 and then fail, with an `<Error>` body. Listings and batch deletions looked at the body, and uploads did not.
On real processes, one such answer to a data file's PUT let the flush commit. Once the node had lost its cache, 100 acknowledged points could not be read.
Amazon documents such answers only for copies and multipart uploads, which Skerry does not use, so it takes another service or a proxy.

**Options.**

| Rule | Verdict |
| --- | --- |
| Fail a PUT whose body is an `<Error>` | Mends that one input. A proxy's login page, or a body that ends after the blanks that keep a connection alive, still passes |
| Read each object back | Doubles the requests of every flush |
| Each change needs the answer that S3 specifies for it | Chosen |

`S3Calls.confirms` is the one place. A PUT needs an `ETag` and no `<Error>`, a DELETE an empty body, and a batch deletion a `DeleteResult`. Anything else is retried like a broken connection.
A conditional PUT that was stored after all meets its own object on the retry, and knows it by its attempt header.

**Cost.** No request and no parsing where the body is empty. A service that sends no `ETag` is unusable, and `init` says so at its first probe.

## Throttling is not a failure

**Problem.** The SDK's standard strategy gives a throttled call three attempts. Against a store that took 100 requests a second, a backup of 300 regions failed in 6 runs of 6, as one of its 12 threads was soon refused three times in a row.

**Choice.** A throttled call rests for 50 ms, doubling up to 1 s, and is repeated until its deadline. The resting threads are the back pressure, so no thread count needs tuning. That backup now succeeds at its first run.
This is in the client, so restores, `--verify` and starting nodes have it too.

**Not chosen,** by reasoning. The SDK's adaptive strategy keeps one rate for a client, so one throttled prefix would slow the calls to all others, and it still stops at three attempts.

**Cost.** A store that answers `SlowDown` to everything now looks to a node like one that hangs, where it looked like one that fails. Both are tolerated faults.
