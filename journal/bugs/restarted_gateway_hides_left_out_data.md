# A gateway's restart hid the data that it left out

**Found by** an independent test of the operator's tools, in a real Prometheus.

**How it showed.** `SkerryDataLeftOut` never fired if a restarted gateway was back at its old count by the first scrape. And if a gateway under 15 minutes old restarted, the alert ended at once, and fired again 13 minutes later.

**Cause.** The rule [took all of a counter for a rise](reloaded_token_misses_first_alert.md) only if its series was absent 15 minutes ago, and a restart keeps the labels. For a young gateway that branch gave 0, which hid `increase` behind `or`.

**Fix.** All of a counter counts if its process is under 15 minutes old, and a 0 hides nothing. `SkerrySeriesGrowing` had the same expression, and has the same fix.

**Cost.** Users must take the new deploy/alerts.yml.

**Test.** `ExampleAlertsTest` has a case with both faults, which fails without the fix.
