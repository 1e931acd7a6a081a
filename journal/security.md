# Security: what is proved, and what it costs

## The problem

Nodes on separate machines must listen beyond loopback. Anyone who reaches a node's port could then
claim a region or read every point.

## Choices

**A shared secret with a challenge, apart from TLS.** Client certificates would have done both jobs,
but would make TLS compulsory and tie membership to a certificate authority. So both ends send a
hello with a random challenge, and then an HMAC over both hellos and which end they are. TLS is
optional around that, and checks only the server's name. Without TLS the handshake keeps strangers
out but does not protect a connection from someone on its path; the docs say so.

**No instance roles for S3.** The SDK's default chain asks a metadata address when it finds no key.
We could not test that, so keys come only from the environment or the profile file.

**Posts from other sites are refused.** Loopback alone does not stop a web page from making a browser
post to `/admin`. The server refuses a change whose `Sec-Fetch-Site` says it came from elsewhere.

## The cost

Default local cluster, 1M series, shuffled, 15 s after a warm-up; points per CPU-second.

| | Runs | p99 wait, ms |
| --- | --- | --- |
| Quiet machine, 5M points/s, open | 2.39M, 3.14M, 3.22M | 132, 35, 28 |
| The same with the JDK's TLS | 1.95M, 1.91M, 2.10M | 213, 178, 695 |
| Overloaded machine, 3M points/s, open | 1.76M, 1.91M, 2.06M | 152, 207, 55 |
| The same with BoringSSL | 1.46M, 1.73M, 1.72M | 281, 210, 88 |

We expected the JDK's TLS to cost a few percent, since it uses the processor's AES instructions. It
cost up to 39%, and broke the 100 ms bound in every run. We did not profile it. The controllers' CPU
rose by half too although they carry almost no data, which suggests that compiling the TLS code in
nine JVMs was a good part of it, and that a longer warm-up would have narrowed the gap.

Netty's BoringSSL binding is one dependency and no code. With it the cost was 10 to 17%. The two
engines were measured on different machines and at different rates, so the comparison is rough, and
the overloaded machine says nothing about whether TLS now meets the p99 bound. That is still open.

## The runs, on the first write path

The secret and tokens have no measurable cost. TLS costs 10 to 17% of the points per CPU-second:

| Run | Open | Secured | Machine |
| --- | --- | --- | --- |
| Secret and tokens, 5M points/s | 2.43M, 3.26M, 3.14M | 2.48M, 3.02M, 3.20M | 6 cores of a 32-core AMD EPYC, runs in turn |
| TLS too, 3M points/s | 1.76M, 1.91M, 2.06M | 1.46M, 1.73M, 1.72M | A shared, overloaded 32-core machine, each pair at once |

Both are `tools/bench/security-cost --series 1M --shuffled --rate RATE --duration 15s` after a warm-up of
25 and 30 s. Compare only within a row.

## The rules in 0.9.0

These add to [the manual](../docs/deploying.md).

Clients send a token as `Authorization: Bearer TOKEN` or `Token TOKEN`, or as the password of any user, in Basic authentication, `Token USER:PASSWORD` or a write's `p=`. An unknown token gets 401, and one of the wrong kind gets 403.
A token may be listed under several kinds, and be [confined to a `db`](../docs/limits.md). The file must end with a line break, since a line that is cut short could lose its `db`.

Any token may call InfluxDB's `/query`, which names other dbs only to a token that may read. A TLS key is RSA or ECDSA, with no passphrase.

Open connections outlive a certificate, so an expired one shows only when a node must dial again.

A browser gets 403 for a change that another site's page asks for. A node with neither tokens nor TLS answers queries only at an IP address, `localhost`, its `--listen` name, `host.docker.internal` or `host.containers.internal`.
To serve another name, as behind a proxy, use tokens.
