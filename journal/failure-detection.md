# Noticing a dead node in a second, without false alarms

## The problem

Writes should resume within 2 s of a storage node's death, on machines where processes stall. Since the log
fences, a wrong verdict costs a failover and never an answer, so the timeout can be short. What remains is not to
be wrong often, and never about many nodes at once.

## Decisions

These were reasoned, and then checked by the tests named. We built only the chosen side of each.

| Question | Options | Chosen |
| --- | --- | --- |
| What is time? | The monotonic clock, or runs of the controller's own 100 ms timer | Timer runs. After a 20 s pause or an hour's clock jump, a clock says that everyone is dead; the count has not moved (`blamesNobodyForItsOwnPauseOrPartition`) |
| Who gets heartbeats? | The active controller, or all | All. If the controller dies with the node, a successor that starts its own second of waiting doubles the outage. With both frozen, writes waited 1.35 and 1.66 s in two runs on real processes |
| Is a broken connection death? | Yes, no, or ask again | Ask again: a second break with no word between is a refusal. A killed node's writes resumed in 152 and 234 ms |
| Which process speaks for an id? | The latest heartbeat, or one that echoes an offer | The echo. Incarnations are random, and a late heartbeat from a dead process would otherwise unseat the live one |
| What does an order say? | "Lead", with a ticket; or "lead at epoch *e*" | The epoch. The order is then a compare-and-set in the log, so a node that wakes after 15 s with an old order in its socket deposes nobody |

Heartbeats to standbys are not free. On a 15-node cluster the standby's loop used 1.8% of a core and the active
one's 2.5%, at about 80 wake-ups a second. Having a standby probe nodes only once it doubts the active one would
save most of that and add about 0.4 s to the double fault. We kept the simpler way.

## What we missed at first

- **Two active controllers for ever.** One seed in 5,000 ended so. An idle controller learns of its successor
  from a fenced append, a node's heartbeat or the successor's greeting; one that had lost its epoch before any
  node knew of it got none of them. It now asks the log every 5 s.
- **A node that is heard but cannot reach the log** kept its regions, and stalled every shuffled request. Storage
  nodes now say when no log node answers. That counts against them only while every topic has a leader, or an
  outage of the log would end in a failover of everything.
- **The controller's own burst of work.** With 1,000 real processes starting on 32 cores, placing 80,000 regions
  in one turn kept it silent long enough for the standby to take over. No harm came of it, but placement now goes
  2,000 regions a tick. That run, with the load average above 130, gave up on no live storage node.
- **A forced recovery can take the controller's stream back in time**, and with it a gateway's generation. Regions
  would take the new process's writes for repeats and acknowledge them unstored. We found this while writing the
  runbook, not by a test. Generations are now also reserved in the object store. Deriving them from the clock
  would have been simpler, but would add three bytes to every log entry and make safety depend on a clock.
