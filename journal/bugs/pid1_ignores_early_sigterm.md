# Open: as PID 1, a node ignores an early SIGTERM

Found by an independent test of the suspected bugs.

**How it showed.** A SIGTERM in the first half second did nothing, so the node ran until it was killed. That is safe, and costs a failover.

**Cause.** The kernel drops a signal for which PID 1 has no handler, and the JVM has none until it has started.

**Test.** The script of this name.

**Not built.** A trap in the launcher would not cover the JVM's start. An init such as `tini` in the image would, but the image could not be built to test it.
