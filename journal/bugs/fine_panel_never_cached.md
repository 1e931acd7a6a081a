# Open: a panel with few points in each step is never cached

Found by an independent check of a record against the promises. 0.7.0 has it too.

**How it shows.** Ten refreshes of a sum of two series, with one point in each step, computed 2,000 steps, of which 209 were new. Every answer was right. Q2 promises that only new steps are computed.

**Cause.** A result is kept only if it takes at most 4 bytes for each point that was read, since a larger one costs more to keep than to compute again.

**Not tried.** Removing that rule is one line. Such results would then push out those that are costly to compute, so the change needs measuring, and it concerns speed alone.

**Test.** The script of this name.
