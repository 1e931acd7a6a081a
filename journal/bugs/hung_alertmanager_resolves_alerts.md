# Alerts ended when one Alertmanager froze

Found by an independent test of the fix for [lost_vmalert_resolves_alerts](lost_vmalert_resolves_alerts.md).

**How it showed.** With one Alertmanager paused, all three alerts were sent as resolved, and a new one was not delivered.

**Cause.** HAProxy checked only that its port took connections, so both vmalerts went on waiting for it.

**Fix.** The recipe checks `/-/ready`.

**Test.** `testing/system-tests/silent-machine-check --hung`.
