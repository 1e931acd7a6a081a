# `--config` before the role gave a node a command's heap

Found by an independent test of the operator's tools.

**How it showed.** `skerry --config FILE gateway`, the order that `--help` prints, ran with 512 MiB and without `ExitOnOutOfMemoryError`. A stalled storage node
ran it out of heap, and it stayed up.

**Cause.** The launcher took its first argument for the command.

**Fix** (e1cf3e5b). It looks past `--config`, the only option that may come first.

**Test.** `ArgumentsTest.aNodeGetsItsHeapHoweverItIsStarted`, which fails on 0.5.0.

**Cost.** None.
