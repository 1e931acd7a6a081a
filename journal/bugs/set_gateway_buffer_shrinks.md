# A gateway's buffer counted as unset if it was set to its default

Found by an independent test of the fix for [gateway_budgets_exceed_heap](gateway_budgets_exceed_heap.md). No release had it.

**How it showed.** `--gateway-buffer 512MiB` in a small heap logged no warning, where 511MiB did. By reading, the buffer shrank.

**Cause.** The code told a set value by comparing it with the default.

**Fix** (370615f0). It goes by whether the option was given. That commit has its test, which fails without it.
