# Failed credentials were not counted as failures of the store

Found by an independent test of alerts in 0.7.0.

**How it showed.** While a `credential_process` failed, flushes failed and `skerry_store_failures_total` stayed 0. Log nodes and gateways logged nothing.

**Cause.** The SDK throws `IllegalStateException` for that source. The store converted only the SDK's own exceptions, and only `IOException` is counted and logged.

**Fix.** Any failure to get credentials is an `IOException`. It is retried, counted, logged and handled as any other failure of a call.

**Test.** `S3FaultsTest.credentialsThatCannotBeRenewedFailACallAsTheStoreWould`, seen to fail without the fix.

**Cost.** A failing `credential_process` is run up to three times for a call, where it was run once.
