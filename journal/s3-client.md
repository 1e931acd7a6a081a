# An S3 client whose deadlines work

## The problem

Over HTTPS, an upload to a peer that had stopped reading never ended. The SDK's deadline fired, but
aborting the JDK's `HttpURLConnection` waits for the lock that the blocked writer holds. A node has four
flush slots, so four such uploads ended its flushes for good, with no log line. Every one of 150 to 1,000
JVMs has a client, so its start and its idling count too.

## Options

The SDK 2.59.7 on each of its three pure-Java HTTP clients, against a TLS server on loopback. One run
each, on a shared machine, with the serial collector, C1 and one processor.

| | url-connection (0.3.0) | Apache 5 | Netty, asynchronous |
| --- | --: | --: | --: |
| A stalled 32 MiB upload with a 2 s deadline ends after | Still blocked at 12 s | 2.05 s | 2.03 s |
| Connections for 20 bursts of 8 uploads | 62 | 8 | 8 |
| CPU for those 160 uploads of 100 kB | 2.85 s | 2.21 s | 2.80 s |
| CPU from launch to the first upload's end | 1.82 s | 1.82 s | 2.42 s |
| Resident memory then | 79 MB | 82 MB | 100 MB |
| Threads then, and after the bursts | 14, 26 | 14, 26 | 16, 35 |
| CPU in 5 idle seconds | 0 | 0 | 10 ms |

We expected Netty to be the cheap one, since a node has it already. It is the dearest to start, and the
SDK's client is built on Netty 4.1 where we run 4.2. Apache 5 costs 2 MB more than before and nothing else.

## Without `S3Client`

With 150 storage nodes, each calls the store about once a second. The SDK's pipeline then stays in the interpreter
or in C1 for hours, with cold caches, and was half of a flush. It resolves the endpoint and the auth scheme, runs 15
interceptors and marshals the request anew on every call, and over plain HTTP it hashes a body a second time.

Milliseconds of the calling thread, for calls 501 to 1,500 of a fresh JVM, 8 ms apart, against MinIO over HTTP.
The four ran side by side on a busy machine. This is one of two runs; the other was within 8% in each call's time.

| | Put, 100 kB | Put, 400 B | Get | List | Delete | Whole process, for a call |
| --- | --: | --: | --: | --: | --: | --: |
| `S3Client` | 4.41 | 3.94 | 3.80 | 4.64 | 3.20 | 6.18 |
| **The SDK's signer, retry rules and Apache client** (`79e70c0`) | 2.17 | 1.86 | 1.61 | 2.36 | 1.54 | 3.40 |
| Its signer, and Apache's bare `HttpRequester` | 1.39 | 1.17 | 1.03 | 1.83 | 1.01 | 2.20 |
| The floor: our own signature, on a plain socket | 0.78 | 0.58 | 0.44 | 1.28 | 0.43 | 1.35 |

The last two were probes with no TLS, proxies or aborts, and were not committed. They would save another 1 to 2 ms on
about 50 calls a second in the whole cluster, and we would have to write and keep those parts ourselves. Opening the store and the
first four calls fell from 3.1 to 2.1 CPU-seconds. [The cost of flushes](cost-of-flushes.md) has the gain in a cluster.

The SDK still finds credentials and the bucket's address, and decides what to retry. The signature covers `Content-MD5`
and not the body. None of this has run against Amazon's service.

## Other choices

These were reasoned, not measured.

- **A deadline that follows the size.** Apache's socket timeout covers reads only, so a stalled write is
  ended by the call's deadline alone. The fixed two minutes were too long for a manifest and too short
  for a large file on a poor link.
- **One deadline for the call, not one for each attempt.** The SDK retries a timed-out attempt in
  silence. A call that fails reaches the log and the metric, and its caller retries.
- **Content-MD5, not CRC32C.** CRC32C is cheaper, but a service that does not know the header ignores it,
  and the check would then be missing without a sign. A refused digest is sent again.
- **Missing credentials are an I/O failure, not a mistake in settings.** They may come from a service
  that is briefly away, and a supervisor should start the node again.

## The rules in 0.9.0

[One window](one-window.md) has since replaced the deadline that follows the size.
These add to [the manual](../docs/deploying.md).

An upload needs an answer with an `ETag`, and times out after 30 s plus 2 s for each MB. Calls for credentials follow the Java SDK's own rules on proxies and authorities. A directory that is not mounted counts as a store that is down.
