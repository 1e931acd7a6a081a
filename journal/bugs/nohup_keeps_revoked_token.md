# Under nohup a revoked token went on working

Found by an independent test of deployments of 0.7.0.

**How it showed.** A gateway that started with SIGHUP ignored never reloaded, and said nothing. The same made `DeploymentTest` fail when the build ran under `nohup`.

**Cause.** The JVM installs no handler for a signal that is ignored.

**Fix.** In e32df937 `Hangup` first calls the C library's `signal`. It does not set the default action, which would end the process if the signal came before the JVM's handler is in place. `getpid` stands in as a handler that does nothing.

**Test.** `HangupTest` runs a JVM under `nohup` that signals itself.

**Not taken.** `env --default-signal` in the launcher needs GNU's `env`, which macOS lacks, and does not help a node that is started without the launcher.
