# Open: a panel of the fleet starves

Found by an independent test of 0.9.0 on real processes.

**How it showed.** A panel over 1.5M series takes many times as long beside rules of the fleet, or beside other work on its node's cores.

**Cause.** Long scans run at nice 10, so that they give way to writes, and the kernel makes them give way to any other busy thread too. Beside rules, panels have a third of the long lane, or a 16th while six rules wait there.
In one run on busy cores, a board took 1.2 s alone, 3.7 s beside four rules, and 8.7 s beside a busy thread on each core. Only the last fails the script.

**Tried.** [Slots for each node at the gateway](../slots-or-windows.md) were built and removed. They were not run with this script, whose four panels never wait to begin.
The controller now moves load off a node that holds up wide reads, which needs other nodes with room. A normal priority would take the cores from writes, as [an earlier trial](../overload.md#scans-behind-writes) showed.

**Test.** The script of this name, which is expected to fail.
