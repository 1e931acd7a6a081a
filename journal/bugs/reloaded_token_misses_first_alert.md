# A reloaded token's first loss raised no alert

Found by an independent test of alerts in 0.7.0.

**How it showed.** A token that a reload had added lost 1,000 lines. Its counter began at 1,000, so `increase` found nothing.

**Cause.** Counters were opened at 0 only for the tokens of the start.

**Fix.** They are opened after each reload too. That alone still missed a sender that runs between the reload and the next scrape, which is how people try a new token.
So `SkerryDataLeftOut` and `SkerrySeriesGrowing` take all of a counter for a rise if its gateway lacked it 15 minutes ago, or has started since.

**Not chosen.** The usual `x unless x offset 15m` alone. It reports every old loss again when Prometheus is new, and 15 minutes after each failed scrape.

**Tests.** `DeploymentTest` looks for the counter after a reload, and failed without the fix. `ExampleAlertsTest` has the rule's case.

**Cost.** Users must take the new deploy/alerts.yml.

**The same mistake elsewhere.** The counters of failed reads, by type and by token, were absent until the first failure. They now begin at 0, which `QueryMemoryTest` checks.
