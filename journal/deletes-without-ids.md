# A delete without an id runs once

Supersedes what [changes-run-once.md](changes-run-once.md) and [order-of-changes.md](order-of-changes.md) say of such deletes. [deletes-in-the-audit.md](deletes-in-the-audit.md) supersedes its limits and its drawn ids.

## The problem

A client sends a delete, times out, repeats it, and writes the series again. A proxy then delivers the first copy on a new connection, and it takes the new points.
Prometheus' and InfluxDB's clients send no id, and neither of those stores guards against this.

0.8.0 guessed from how long a connection had been silent, which a proxy's new connection defeats. [Its note](bugs/proxy_delays_delete_without_id.md) proves that there is no fix, since a late copy
and a deliberate second delete are the same bytes at the same time. The proof is sound, but it assumes that both must be accepted. Refusing both is right in either history.

## Options

| Option | Verdict |
| --- | --- |
| Treat no id as the empty id, and answer a repeat with 204 | One line, and the script held in one run. But a deliberate repeat silently erases nothing, which is the worse error |
| Answer every repeat with 409 | A retry after a timeout, which the manual asks for, would never succeed |
| Look at the selection, and if it is empty run the delete again | A write can land between the look and the delete, and a pause makes that gap as long as it likes |
| **Never run it again. Look, and answer 204 if nothing is there and 409 otherwise** | Chosen. Only this one was built |

The controller keeps a hash of each delete's selectors and bounds in the same version of the settings as the delete. It refuses a repeat only once the first is hidden everywhere, so whatever the gateway then finds is newer.
Expired points in their grace count, since a longer period would show them.

## What each detail is for

- **The controller makes the key, and not the gateway.** A gateway of 0.8.0 sends none, and its deletes must be covered once the guess is gone. A controller of 0.8.0 that got a key from a new gateway would answer a repeat with a silent 204.
  The refusal is an existing kind of failure, so an old gateway passes it on as 409, without the look.
- **A delete with an id leaves the key too.** Someone whose `curl` has timed out may well repeat it with an id, and the late copy has none.
- **`skerry delete` draws an id only after a 409.** The plan was to draw one always. But then a command that is interrupted and run again is two deletes, and the first can come late.
- **A repeat that takes nothing is audited.** A backup may have been made between the two, of points that have gone since, and an erasure must reach those.
  The first idea was a delete that reaches no region. But a restore applies an audit's line to each manifest that lacks its id, so it would have taken later writes. It goes to its regions as a delete with no selectors.
- **The oldest key gives way at 65,536.** Ids are refused at that number, but to refuse a stock client's every delete would be a new limit. The guess had the same bound.
- **One rule of the guess stays until the finalize.** A controller of 0.8.0 leaves no key, so after a takeover a delete on a connection that has been silent since before it still gets 503. It goes with level 5.

## Cost

A delete adds up to 15 bytes to the settings for a week, and twice that with an id. At the limits that is 2 MB, which the controller writes with each change, and sends to nobody.
A job that repeats one unbounded delete of a live series now gets 409, and must give ids.

## Tests

The simulator's operator delivers a late copy of every delete, up to 6 s after its answer, and through whichever gateway and controller there then are. It has refused copies audited.
The planted bugs are `late-copy-runs-again` and `audited-repeat-takes-points`. `DeleteRefusalsTest` has the answers over HTTP.

## The rules in 0.9.0

These add to [the manual](../docs/removing.md).

A delete flushes each region that can hold its series, so put many selectors in one request. It waits for no other region, unless an earlier delete does. After a split, the other children only record it, and hold up its answer for 5 s at most. Up to 65,536 deletes, with 4 MiB of selectors, can await their purge, and more get 503. So do deletes while 4 MiB of the audit cannot be stored.

| A delete with the selectors and bounds of an earlier one | Gets |
| --- | --- |
| With a new `request_id` | 204, and runs again |
| With the same `request_id` | 204, and takes nothing |
| With none, if the selection is empty | 204, and a line in the audit |
| With none, if points have been written since | 409, and takes nothing. The earlier delete has taken effect |

`skerry delete` draws an id when it needs one, and prints it. The cluster remembers each delete for seven days or until 65,536 others have followed, and the latest 4,096 for good. After 65,536 ids within seven days, a delete with a new one gets 503.
