# Sixteen faults of 0.7.0's manual and deployment files

Found by an independent test that followed the manual. A second one followed the new steps for Prometheus, billing and TLS, and they held.

| Fault | Now |
| --- | --- |
| Prometheus with `filter_external_labels: false` counted its own series twice, and kept its own lookback | The recipe has no external labels, and sets the lookback |
| Removing a pod left out `forget` and `--undo` | Both are steps |
| `7y` is two days short of seven years | The page says so, and gives `2557d` |
| The runbook named the wrong message for a lost quorum | It names both |
| The chart's certificate did not name its Service, and no pod could mount an authority for S3 | The page names it, and the chart takes `volumes`. Only `helm template` was run on that |
| The scrape job and HAProxy had no TLS; SSO profiles were implied; two metrics and the bills' times were not explained | Each has a sentence |
| [Errors of TLS](tls_errors_name_no_remedy.md), and [a certificate that is not yet valid](early_certificate_stops_node_for_good.md) | Fixed in the code |

**Left.** `promtool` objects to the name `skerry_gateway_summary_bytes`, but a new name would break dashboards that follow 0.7.0's manual, for no gain. `metric_name_fails_promtool` shows it.

**Since then.** The release archive left out the sources and these notes, so about 20 links of its manual were dead. It now has them. `ArchiveLinksTest` fails without that.
