# The journal

One file for each design decision: the problem, the options, the figures and the wrong guesses. Start
with [the main job](main-job.md). Figures here are those of their day, and the
[manual](../README.md#manual) has the current ones.

The *starting design* is the outline that was written before any code. *Tidewire* is the example
workload that Skerry is sized for: a made-up grid operator's 30M series at 5M points/s.
