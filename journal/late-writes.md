# A write that was given up must not land later

How a gateway tells the age of a request is superseded by [a later record](age-of-a-request.md).

## Problem

Pause the controller and the only storage node, write v=1 through one gateway and get a 504. Send v=2
through another, resume, and get a 204. In 0.3.0 the value could be 1: the first frame lay in the paused
node's socket, and the node read its sockets in whatever order the kernel listed them. The manual admitted
it, but a client that has been told to give a write up has no way to know when it is safe to correct it.

There are three places where a write can lie: a storage node's socket, a gateway's socket, and a gateway's
queue for parsing.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| A wall-clock deadline in each frame | One node's wrong clock then refuses all writes, or none. That breaks P7 |
| Order points by a gateway's timestamp | The same, and every stored point grows |
| The gateway revokes the part before it answers 504 | The node that must take the revocation is the one that does not answer |
| The gateway logs a fence itself | It needs the log to be up, and a 504 is what a client gets when it is not |
| **A deadline on the storage node's own monotonic clock** | Chosen |

## The design (57279c3)

Every reply carries a reading of the node's monotonic clock and its incarnation. The reading was taken before
it arrived, so the gateway knows a lower bound of that clock, however slow the network is. It turns "20 s from
now" into a value on that clock, less 0.1% for drift, and answers 504 only at 22 s. A node logs no part past its deadline,
nor one whose deadline names another incarnation. A wrong bound costs a resend, never a wrong answer.

A part that was logged in time may commit much later. That is harmless: a later write goes through the same
leader and so comes after it, or through a new epoch, which fences it.

A paused gateway cannot know how long a request lay in its socket. It keeps a pulse, and after a gap of over
3 s it dates every request that it reads in the next second from before the gap. They are then past the 4 s for
admission and get 503. So the longest life of a write is 3 + 4 + 20 s.

## What it also found

A gateway that learnt it was superseded answered 504 at once, while its parts were still in flight and within their
deadlines. It now waits them out.

## Not covered

A virtual machine whose monotonic clock stands still while it is suspended cannot see its own pause.
