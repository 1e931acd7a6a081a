# `skerry export --timeout` waited for a frozen gateway

**Found by** an independent test of exports. 0.9.0 has it.

**How it showed.** With `--timeout 3s` it still waited after 40 s.

**Cause.** Only the gateway kept the deadline.

**Fix.** The command keeps it too, with 2 s more, so that a gateway that works gives its own reason first.

**Cost.** None.

**Test.** `ExportBodyTest.aTimeoutEndsTheWaitForAFrozenGateway`.

An independent check ran the script again, and it held.
