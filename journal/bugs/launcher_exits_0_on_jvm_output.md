# One line from the JVM made the launcher exit with 0

Found by an independent test of the operator's tools.

**How it showed.** With `JAVA_TOOL_OPTIONS=-verbose:gc`, a node's command printed some options and exited with 0, which systemd counts as a clean stop.

**Cause.** The launcher asks a short JVM for the node's options, and took any output that did not begin with `-XX:` for a help text.

**Fix** (e1cf3e5b). Each option is printed behind a mark, and the launcher takes only those lines. Output with none is the help or the version.

**Test.** `ArgumentsTest.aNodeGetsItsHeapHoweverItIsStarted`, which fails on 0.5.0.

**Cost.** None.

**Not chosen.** `-Xlog:disable` for that JVM, since agents print lines of their own too.
