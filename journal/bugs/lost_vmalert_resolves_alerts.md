# Alerts ended when one vmalert died

Found by an independent test of the fix for [silent_machine_resolves_alerts](silent_machine_resolves_alerts.md), which caused it. It was never released.

**How it showed.** One vmalert died while its Alertmanager lived. Every firing alert was sent as resolved, and then fired again.

**Cause.** Alertmanagers share what they have sent, and not their alerts. With one source each, the lone one's alerts expired. The fix had been tried only against the loss of a whole machine.

**Fix.** Each vmalert notifies both again, through its own HAProxy, which refuses calls to a silent one after a few health checks.

**Test.** `testing/system-tests/silent-machine-check --vmalert`.
