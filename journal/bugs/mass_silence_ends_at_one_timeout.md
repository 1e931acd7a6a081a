# The fivefold wait for a mass silence ended at 6 s, or at one failure timeout

**Found by.** An independent test of [033db0d8](failure_timeout_capped_at_six_seconds.md), which left it. 0.5.0 has it.

**How it showed.** With `--failure-timeout 6s`, all nodes but the controller were paused. After 6 s, not 30, they were down, as ones that do "not hear the controller".

**Cause.** The rule for a node that takes in no orders knew nothing of a mass silence.

**Fix** (90ca3e13). While over two thirds of the nodes are silent, that rule gives none up before five timeouts. A node that it had given up before stays down.

**Test.** `FailoverTest.waitsOutFiveLongTimeoutsWhenMostNodesFallSilent`, which failed without the fix. The script holds.

**Cost.** With a timeout over 1.2 s, a deaf node is given up later during a mass silence. The default is unchanged.

**What is left,** by reading. If nodes were lately late, the wait for silence stretches to as much as 7.5 timeouts, and this rule still ends it at five, or at 6 s.

**Not chosen.** Using the stretched wait here, which would change the default.
