# Open: large entries starve their neighbours

Found by an independent test of 0.9.0 on real processes.

**Trigger.** Plain.

**How it showed.** Eight senders post 28 MB requests of new series for one region, through three gateways. One-line writes to the node's other regions then wait 5 to 19 s. Through eight gateways they got 504, while another node's took 0.2 s and half the cores were idle. That node received 18 GB and logged 0.45. Nodes were also called down.

**Cause.** Acknowledged entries in `EntryQueue` count as in flight. At half the budget, `mayLog` drops every region's parts (`RegionWritePath` line 248), and gateways resend them whole. `HotRegions.limit` ignores that queue, so the flood is not slowed.

**Not yet tried.** Charge the queue to its region; let small parts pass.

**Test.** The script of this name, which is expected to fail.
