# The manual's alerts ended when a machine went silent

Found by an independent test of clients and connectors.

**How it showed.** One of two alerting machines lost its link. The other reported all three firing alerts as resolved, and did not deliver a new one in 45 s.

**Cause.** The recipe gave each vmalert both Alertmanagers. By its behaviour, vmalert waits for the silent one at each firing rule, so the live one's alerts expire. `alerting-check` only kills programs, whose ports then refuse at once.

**Fix.** In the recipe each vmalert notifies only its own machine's Alertmanager. Their gossip still sends each notification once.

**Test.** `testing/system-tests/silent-machine-check`, which is the finder's script with the new address. It reads the recipe from the manual, and fails on the old one. Like `alerting-check` it needs Alertmanager, and is not part of `testing/run`.

**Cost.** Nothing is sent while one machine's vmalert and the other's Alertmanager are both down.
