# vmalert refused the manual's queries

Found by an independent test of the manual.

**How it showed.** vmalert exited at its start if a rule had `anchored`, `smoothed` or a quoted name.

**Cause.** It checks expressions with MetricsQL's parser.

**Fix.** The command in alerting.md has `-rule.validateExpressions=false`. `alerting-check` reads it from there.

**Cost.** A malformed rule shows when it runs, and not at the start.

**Test.** `VmalertFlagsTest`.
