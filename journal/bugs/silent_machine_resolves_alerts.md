# The manual's alerts ended when a machine went silent

Found by an independent test of clients and connectors.

**How it showed.** One of two alerting machines lost its link. The other reported all three firing alerts as resolved, and did not deliver a new one in 45 s.

**Cause.** The recipe gave each vmalert both Alertmanagers. By its behaviour, vmalert waits for the silent one at each firing rule, so the live one's alerts expire. `alerting-check` only kills programs, whose ports then refuse at once.

**Fix.** Each vmalert reaches both Alertmanagers through its own HAProxy. The first fix named only the machine's own Alertmanager, which [was wrong](lost_vmalert_resolves_alerts.md).

**Test.** `testing/system-tests/silent-machine-check`, which is the finder's script with HAProxy added. It reads the recipe from the manual. Like `alerting-check` it needs Alertmanager, and is not part of `testing/run`.
