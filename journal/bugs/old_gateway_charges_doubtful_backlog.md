# A gateway of 0.7.0 charged a backlog of known series

Found by an independent test of the fix for [unreadable_file_lets_old_rows_pass](unreadable_file_lets_old_rows_pass.md). No release had it.

**How it showed.** In a rolling upgrade with an unreadable old file, new series that fitted their limit got 400.

**Cause.** A new leader called such series new and unsure. Only a new gateway counts those apart.

**Fix** (370615f0). Leaders answer so only after the finalize. That commit has its test, which fails without it.
