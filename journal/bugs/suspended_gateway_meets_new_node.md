# A suspended gateway's old write undid a correction at a node that was new to it

**Found by.** The author of [the fix before](suspended_gateway_misses_restart.md), which left it.

**How it showed.** A write waited in a gateway whose clocks stood still for 33 s. A storage node that it had never heard took over, and took a correction. The old write then got 204.

**Cause.** A gateway saw its suspension only in the clock of the node that it wrote to, and had no earlier reading of this one.

**Fix.** The lease's witnesses, which it asks every second, tell their clocks (`WitnessClocks`). A write from before a storage process's first reply goes to that process only once most witnesses have answered since, and show no leap. If most show one, it is refused or in doubt.
A witness's clock is its wall clock at its start plus the time since, so it bridges restarts and ignores steps.

**Test.** `SuspensionTest`. The script failed before the fix and holds after it.

**Cost.** One question to the witnesses for each storage process met. If most do not answer, [wall clocks decide](move_stalls_gateway_cut_from_log.md).
If most witnesses restart with clocks over 3 s ahead just then, those writes fail too, since that looks just like a suspension. Witnesses of 0.7.0 tell no clock, and show no leap.

**Not chosen.** `CLOCK_BOOTTIME` counts a suspension that the kernel knows of, but need not count a virtual machine's pause. The script stops every clock, and so models the latter.

**Wrong guess.** That other nodes' clocks are of no use because clocks differ. Each is compared with its own earlier reading.
