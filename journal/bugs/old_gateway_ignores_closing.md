# `limits --closed-through` succeeded at a gateway that ignored it

Found by an independent test of the fix for [closed months](max_age_leaves_billed_month_open.md).

**How it showed.** Beside `--max-age`, the command exited with 0 at a gateway of 0.9.0, and the month stayed open.

**Cause.** That gateway skips parameters that it does not know.

**Fix.** The command fails if the answer lacks the setting's field. The other limits are set by then.

**Test.** `CommandFilesTest.aClosingThatTheGatewayIgnoredIsNoSuccess`.
