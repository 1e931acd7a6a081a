# Reading writes just before the tick

An answer no longer ends a nap: see [where a write waits](where-a-write-waits.md). Naps are now shorter, and [connections that also read are batched](cost-of-a-request.md).

## The problem

At full size, on separate machines, 5,000 requests a second of 100 lines took 0.97 cores in the gateways' HTTP threads:
195 µs a request. Parsing was 23% of that. Sleeping and waking in `epoll` was 22%, and the rest was spread thinly over
code that should cost nothing: `String.join` of an empty set had 1.1%. Twelve threads shared the requests, so each woke for a
single one, with cold caches. The loops that nap when busy start at 2,000 events a second each, and never did.

## The options

| Option | Verdict |
| --- | --- |
| Longer naps of a fixed length | Not built. Four threads need 8 ms to gather three requests each, and that is added to the wait twice, on the way in and out. Queries would pay too |
| One HTTP thread | Not built. It is too little for small requests at a high rate, and for TLS |
| Nap until shortly before the tick, on as few threads as the work needs | Chosen (`ff55921`, `c41fac7`). A write waits for the tick anyway, so it may as well wait in its socket |

A loop sleeps for two thirds of the time that is left, less the work that it still expects. It does not nap after reading
part of a body, since the sender may be waiting for room in the socket. An answer wakes it at once, and it writes all that
are ready. One more thread is used for each 0.4 cores of work.

A query must not wait for such a nap. So a connection moves to these threads after two writes in a row, and moves back with
its first other request. That one may wait for up to 20 ms, and the connection then needs 1,000 writes in a row to move again.

## Figures

One gateway with a third of that traffic, 30 ms ticks and 20 queries a second, beside its cluster and generator on a busy
machine. The two ran at once, for 20 s after 40 s. Wake-ups include preemptions.

| HTTP threads that take writes | Cores | µs a request | Wake-ups a second | Median wait, ms |
| --- | --: | --: | --: | --: |
| Before | 0.267 | 160 | 1,878 | 34.0 |
| After | 0.192 | 115 | 909 | 35.4 |

An earlier run of the new code alone, with the machine less busy, had 0.159 cores and 217 wake-ups a second. Sleeping and
waking are now a tenth of the profile. Parsing is a third, and sending the answers a fifth, which on loopback includes the
client's receiving.

I had planned to spare whole bodies the memory budget and to trim the headers' handling. With warm caches the body's
buffer fell from 2.8% of the profile to under 0.8%, and routing with its checks to 1%, so both stayed as they were.

## When overrun

The parsers' pool did not look at what lay ahead of it. It parsed requests that the mailbox or the admission then refused,
and took the cores that the loop needed to catch up. It now waits while the mailbox is three quarters full, or while unanswered
writes fill the gateway's memory and more are waiting. Requests are then refused from its queue, unparsed. Requests of
up to 64 KiB do not wait, since the gateway keeps room for them.

A cluster on 12 shared cores was offered 8M samples a second with 15 labels, over 1,024 connections. Each pair ran at once.
The machine was far busier for the second.

| Version | Requests parsed for each stored | Samples a second | Samples per CPU-second |
| --- | --: | --: | --: |
| Parsers never wait | 2.05 | 1.32M | 288k |
| They wait, and memory is judged before a tick's admission (`44564c9`) | 1.50 | 1.38M | 337k |
| The same, second pair | 1.54 | 0.57M | 253k |
| Memory is judged after it | 1.00 | 0.63M | 290k |

My first version watched only the mailbox, and the refusals just moved to the admission. The second asked just before a tick
whether memory was full, which is when answers have freed some. Writes that wait for one
region or node do not stop the parsers, or one hot region would stop all senders. So when the storage nodes are the
limit, some parsing is still wasted.
