# A slow node's backlog in a gateway

## Problem

A shuffled request touches every storage node, and a gateway held the whole request until its last row was acknowledged. So one stopped node filled the gateway's room
for sent writes in about a second, and writes that did not touch it were refused. A node's credit did not prevent it: that counts the node's own rows, a 150th of what they keep alive.

## Options

| Option | Verdict |
| --- | --- |
| Charge each whole request to the node that it waits for | Shuffled writes would stop within a second, though the slow node's own backlog is tiny |
| Copy every tick's rows into memory of the cut's own | Right, but every row pays for a case that is rare |
| **Copy out the open rows of a write that is 0.1 s old** | Chosen (bb8326f). A healthy tick pays nothing |

That leaves a flood for the slow node itself, whose credit may exceed the whole room. So one node's rows get a quarter of the room. Small rows take three times their size in memory,
and several nodes may be slow, so nodes with a part that is 0.4 s old also get nothing once three quarters of the room is used.

These were argued, and only the last was built. In `GatewayNodeTest`, with a room for five requests and one of two nodes stopped, thirty requests that touch it are all sent, and a
request for the other node is answered within 20 ms.
