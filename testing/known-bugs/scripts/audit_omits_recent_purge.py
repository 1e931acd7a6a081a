"""GET /admin/deletes/audit?last=PERIOD lists each delete and --purge of that period (docs/removing.md: The audit).

A purge is filtered by the time of the delete before it, and not by its own. So one that was asked for a moment ago is missing if
that delete is older than the period; by default, than 30 days. The control purges straight after the delete.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
assert c.write(f'meter,customer=4711 kwh=1 {ms()}')[0] == 204
assert c.delete('{customer="4711"}')[0] == 204
time.sleep(0 if CONTROL else 25)
began = time.time()
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
period = int(time.time() - began) + 10
actions = [line['action'] for line in c.get(f'/admin/deletes/audit?last={period}s')]
verdict('purge' not in actions, f'{time.time() - began:.0f} s after a purge was asked for, the audit of the last {period} s lists {actions}')
