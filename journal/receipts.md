# The log acknowledges to the gateway

## Problem

In 0.3.0 a write went gateway, leader, log, leader, gateway. The way back woke each storage node once for each log
leader and tick, and made it send to each gateway. That was most of its 175 wake-ups a second, at 140 µs each.

## Design (e34570a)

An append says which gateway wants to hear of which parts. The log's leader commits it, and if no record was refused,
sends each gateway one message with the *receipts* of all storage nodes and topics. The storage node hears once a second,
and applies a second's rows while its code and regions are warm. It still admits, fences and orders every part.

| What could go wrong | What prevents it |
| --- | --- |
| A read misses a write that only the gateway knows to be committed | A leader's read already asked the log to confirm its epoch. The answer now gives the committed sequence too, and the held-back news goes ahead of it |
| A receipt for a fenced record | Any refusal in the entry sends all its answers the old way |
| The log cannot reach the gateway | The gateway resends. A leader that sees a repeat answers by itself for 3 s |
| Memory fills unseen | Past 60% of the buffer, or with 2 MiB unheard, the node asks for answers at once |
| A flush, move or follower waits a second | They ask the log to hurry |

## What the simulator found

With receipts a gateway can go on writing to a node that it cannot hear, and so cannot read from. Two of 2,000 seeds
failed on that. The gateway now counts a node that owes it a reply for 0.75 s as silent, as before.

A region whose replay ended while it was [leaving entries in the log](hot-regions.md) kept its count of deferred bytes, and stayed
closed for good. That took a seed with a split and a 32 KiB buffer.

## Cost

Log nodes now connect to gateways, which a firewall must allow; without that, writes go the old way after a resend.
The gain was not measured apart from the other changes of that commit: see [the write path](write-path.md).
