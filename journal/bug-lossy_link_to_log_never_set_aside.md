# Open: `lossy_link_to_log_never_set_aside`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/lossy_link_to_log_never_set_aside.py) shows it.

A storage node that is slow only towards the log is never set aside, and slows every shuffled write.

- Kind: P8. Already admitted.
- Promise, and so expected:  (P8), no one slow machine stops the others. A storage node that loses 10% of its packets is set aside within 10 s.
- Trigger: One of four storage nodes loses a fifth of its packets to the log nodes only. Every shuffled write waits for it, and it keeps its regions. --control loses as many on its links to the gateway too.
- Got: BUG: s1 is up and leads 2 regions; the mean wait of writes went from 0.024 to 0.082 s
- Runs: shown twice on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Only gateways judge slowness (docs/controller.md).
- 0.5.0: not run.
