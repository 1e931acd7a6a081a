# Open: `light_writer_waits_with_flood`

Found by an independent test, whose note follows. No fix has been tried. [Its script](../testing/known-bugs/scripts/light_writer_waits_with_flood.py) shows it.

A light writer that shares a flood's address, region and request size is refused with the flood.

- Kind: P8. Already admitted.
- Promise, and so expected: a flooded region slows its heavy senders, and "senders under a tenth of its bytes never wait".
- Trigger: A flood over many series outruns a slow store. A light writer of another series, with requests of the same size, comes from the same address, as behind a proxy. It is taken for the flood, and waits or is refused with it. --control sends it from another loopback address.
- Got: BUG: a writer of 10 KB a second got (status, seconds) [(503, 4.0), (503, 2.0), (503, 2.0), (503, 2.0), (503, 2.0), (503, 2.0)]
- Runs: shown twice on c41f74ae, on a loaded machine. The control held in its one run.
- Cause, by reading: Flows are told apart by address and size (journal/floods.md).
- 0.5.0: not run.
