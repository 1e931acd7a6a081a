# Open: failed credentials are not counted as failures of the store

Found by an independent test of alerts in 0.7.0.

**How it showed.** While a `credential_process` failed, flushes failed and `skerry_store_failures_total` stayed 0.

**Cause.** The SDK throws an unchecked exception, and only `IOException` is counted. That is the finder's reading.

**Test.** The script `failed_credentials_not_counted`, which is expected to fail.

**Not yet tried.** It should be turned into one.
