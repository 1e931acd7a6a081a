# A gateway did not start with an -Xmx

Found by an independent test of the operator's tools. The changelog of 0.9.0 admitted it.

**How it showed.** With `SKERRY_JAVA_OPTS=-Xmx4g` on a large machine, the JVM refused an initial heap above its maximum.

**Cause.** The node worked out its heap, its `-Xms` and its young generation without looking at the `-Xmx` that came after them. Any role could meet that.

**Fix.** Such an `-Xmx` is the default of `--heap`, and is not passed on. So the other sizes and the budgets follow from it, and `--heap` wins if both are given.

**Test.** `JvmOptionsTest.anXmxCountsAsTheHeap`.

An independent check started nodes with nine sets of options. Six started with the heap asked for, and two that could not fit were refused with the cause. With `-Xms2g -Xmx2g` and `--heap 1GiB`, the JVM refuses to start.
