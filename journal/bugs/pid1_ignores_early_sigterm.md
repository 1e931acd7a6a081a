# As PID 1, a node ignored an early SIGTERM

Found by an independent test of the suspected bugs.

**How it showed.** A SIGTERM in the first half second did nothing, so the node ran until it was killed. That is safe, and costs a failover.

**Cause.** The kernel drops a signal for which PID 1 has no handler, and the JVM has none until it has started.

**Fix.** The image's entry point is `tini`, which passes on every signal, SIGHUP too. The chart uses that entry point.

**Test.** `EntryPointTest` runs the Dockerfile's entry point as PID 1 of a namespace, and fails with the old one. It replaces the script, which ran the launcher as PID 1 since the image did. The image itself could not be built.

**Not chosen.** A trap in the launcher would not cover the JVM's start. The launcher could stay as PID 1 and pass signals on, but a shell cannot trap a SIGHUP that it inherits as ignored. A revoked token would then go on working.
So the launcher as PID 1 of someone else's image still needs an init, as any JVM does.
