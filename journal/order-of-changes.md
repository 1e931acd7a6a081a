# The order of operators' changes

How a repeat is recognised is superseded by [numbered changes](changes-run-once.md).

## The problem

In 0.4.0 a change took effect whenever it reached a controller's settings, however late. Each row was run once on real
processes with SIGSTOP, two gateways and two controllers, before and after.

| Paused | Then | 0.4.0 | Now |
| --- | --- | --- | --- |
| A gateway, with a delete in its socket | The client times out, repeats it elsewhere and rewrites 100 series | 0 left | 100 |
| The same, but the client leaves its socket open | The same | 0 left | 100, and 503 |
| A gateway, with "retention 30d" | "forever" elsewhere | 30d | forever |
| The active controller, with "retention 30d" | The standby takes it, and then "forever" | 30d | forever |
| Both controllers, until a delete gets 503 | The standby wakes, takes the repeat, 100 series are rewritten, and the other wakes | 0 left | 100 |
| `skerry backup`, between manifests and settings | A delete finishes. The restored cluster takes about 8,000 matching series | 440 to 760 lost, 3 of 3 | None lost, 3 of 3 |

## A request that lies in a socket

A gateway that wakes cannot tell how old a request is, and stock clients send no id by which a repeat is known.

| Option | Against it |
| --- | --- |
| A deadline in the call | It starts when the gateway reads the request, which is after the pause. And it is a clock |
| The call carries the settings' version that the gateway knew | On waking, news of the settings races with the old request. Closing that race needs a barrier across the accept queue and every HTTP thread, for each version |
| Join a delete to an equal one that came meanwhile | A write between the two would survive a delete that got 204. It does nothing for settings |
| Look at the socket once, before sending the call | The pause can come just after the look, or at the controller |
| **Take the place first, then look at the socket** | One more round trip for each change |

Only the last was built. If the client was waiting after the place was taken, all that it sends after giving up has a later
place. No clock is in that argument: the 3 s after which an unconfirmed change loses its place only bound the wait of others.

The look has to poll the socket afresh. A woken gateway reads the request and the end of the connection in separate events,
and calls the handler between them.

A client that gives up without closing has, strictly, a request outstanding, and any order is allowed. People would still call
the result wrong, so a gateway that has stood still for a second refuses what it finds waiting. A clock decides that, but it can
only refuse. Refusing after every pause would turn away a change of limits just when a flooded gateway is collecting garbage,
so it refuses only if another gateway made a change meanwhile.

## The fence on the settings

The first idea was the controller's epoch, stored in the settings. But the settings outlive the log: after a restore or a
rollback the epochs start lower, and no controller could write. So a controller stores a random number when it takes over, and
each write checks it under the store's compare-and-set. A deposed controller that was paused before its first write can take
the claim once. That costs an election and nothing more, since a place counts only if it was given under the claim.

Two smaller holes of the same kind:

- An undo of a write whose outcome was unknown changed nothing, wrote nothing, and so let that write land afterwards. Each
  call now leaves its id in the settings, which always makes a version.
- The same ids stop a gateway's resend to the next controller from making a change twice, around another's undo.

## Restores

A backup has each region from its own moment and the settings from the end, so a manifest can lack a delete that the settings
list. The new cluster's leaders applied it at their first survey, after their first writes. All that such a manifest holds
came before the delete, so the restore now adds the tombstone itself and marks the delete as applied. A region with no
manifest in the backup has nowhere to note that, so storage nodes also never begin a delete that is marked so.

## In the simulator

`CROSSED_CHORES` gives the operator a client that times out, and a mishap for most of its calls. A chain of repeats counts as one delete
that ends with the first 204, so a copy that wakes later shows as a lost write. The earlier scenario never repeated a delete, and let one
without an answer hide anything for good, which is why it saw none of this.

The first 1,190 runs had 8 failures, all in the harness: a mishap restarted a controller of a cluster that was being replaced by its
restore. The next 2,152 passed. `restore-skips-deletes` and `finished-delete-begun-again` survived at first. The checker now holds a restored cluster to the deletes
that its backup's settings list, and more deletes are aimed at backups.

| Planted bug | Runs that failed |
| --- | --: |
| `caller-taken-to-wait`; `change-unconfirmed`; `settings-unfenced` | 22; 19; 13 of 148 |
| `change-keeps-no-place`; `gateway-ignores-its-pause`; `place-before-claim` | 8; 7; 3 of 148 |
| `restore-skips-deletes`; `undo-writes-nothing`; `finished-delete-begun-again` | 10; 2; 1 of 287 |
| `purge-keeps-removed-rules`; `purge-skips-the-log`; `wipe-reuses-segments`; `purge-skips-the-caches` | 32; 18; 11; 3 of 57 |

## Late requests in 0.7.0

To give up, close the connection, as HTTP clients do when they time out. In case a proxy keeps it open, a gateway
that stood still for over 1 s also answers 503 to the changes that it finds waiting, if another gateway made one meanwhile
or they may be over 5 s old. It does the same for a change that lay unread for over 1 s, as behind other requests on its connection.

The network can also hold a request up on an open connection, and it then looks new. So a delete gets 503 if the same delete began
while its connection had been silent for over 1 s. So does a period of retention, if the same rule or the default was given
a longer one in such a silence. A new controller does not know what the last one did, so it refuses any delete or shorter period whose connection has been silent since before the takeover. Send it again, on that connection or a new one. Other changes take no points, and are not refused for this.

## The rules in 0.9.0

These add to [the manual](../docs/controller.md).

An admin request gets 503 if too many wait, and 504 after 10 minutes, but work that has begun goes on. To give a change up, close the connection.

A request that the network holds up looks new. So a shorter retention gets 503 if its connection's silence shows that it may be a late copy. Send it again. A delete [runs once](../docs/removing.md#repeating-a-delete), however late a copy comes.

Gateways and storage nodes hold a lease of 5 s on their settings, which they renew from topic 0's log nodes or from the store. A gateway also renews it before it answers each read, in case its machine was suspended. A read names its settings' version, and a storage node that is behind renews its own lease first.
