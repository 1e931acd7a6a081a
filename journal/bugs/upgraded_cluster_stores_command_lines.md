# An upgraded cluster stored command lines in clear

Found by an independent test of the upgrade. After the finalize, a new process's `-Ddb.password=…` was a label of each of its series, and a `read` token exported it.

**Cause.** Only exact names had the digest, so that no series of an older cluster would be renamed.

**Fix.** From format level 7 both namings have it. Under Prometheus' names the label stays, with the digest as its value.
It waits for the finalize, or gateways of two releases would keep two series of each process, and a sum of their rates would double.

**Cost.** Those series begin anew at the finalize, as at a restart of their process. A request that is resent across that moment is stored twice. What is stored in clear stays until it is deleted.

**Test.** `ExactNamesTest.aCommandLineOfAnyLengthIsStoredNowhereAndCannotBeGuessed`, under both namings, and `OtlpNamesTest` on a saved cluster.

An independent check found the adapted script as strict, since it only passes through 0.9.0.
An independent check found that `OtlpNamesTest` no longer switched an upgraded cluster to exact names, and added that. The refusal before the finalize went with the gates of level 6.
