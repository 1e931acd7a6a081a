"""`upgrade --finalize` is refused while old nodes run, and afterwards the old release stays out (docs/runbook.md: Upgrade).

The level is checked only as a process starts. A controller of 0.4.0 is unreachable during the upgrade, so the operator forgets it, as the
refusal advises, and finalizes. When it wakes it is taken back as a standby, and `skerry upgrade` does not name it. At the next change
of controller it takes over. An erasure then turns `purged` with no line in the audit, and a restore brings the erased points back.
The control upgrades that controller with the rest.
"""
import json, time
from lib import BIN, CONTROL, Cluster, DATA, OLD_BIN, ms, req, until, verdict

assert OLD_BIN, 'SKERRY_OLD_BIN is needed'
c = Cluster(n=(3, 1, 2, 1), bin=OLD_BIN)
assert c.write('\n'.join(f'meter,customer={i} kwh=1 {ms()}' for i in range(10)))[0] == 204
if not CONTROL:
    c.pause('c2')
for id in c.ids:
    if CONTROL or id != 'c2':
        c.terminate(id)
        c.bin_of[id] = BIN
        c.start(id)
        assert until(lambda: c.ready(id)), id
c.bin = BIN
if not CONTROL:
    assert c.post('/admin/upgrade/finalize')[0] == 409
    assert until(lambda: c.post('/admin/nodes/c2/forget')[0] == 200, 30)
status, text = c.post('/admin/upgrade/finalize')
if status == 409 and not CONTROL:
    verdict(False, 'finalizing is refused: ' + text)
assert status == 200 and json.loads(text)['state'] == 'finalized', text
time.sleep(7)
done = c.run('backup', '--url', c.url(), '--to', DATA + '/backups')
assert done[0] == 0, done

c.resume('c2')
listed = until(lambda: [node['state'] for node in c.get('/admin/nodes') or [] if node['id'] == 'c2' and node['state'] != 'down'], 25)
upgrade = c.get('/admin/upgrade')
c.terminate('c1')
if not until(lambda: 'skerry_controller_active 1' in req(c.http('c2'), 'GET', '/metrics')[1] and c.get('/admin/nodes'), 30):
    assert not CONTROL
    verdict(False, 'the old controller does not take over')
assert until(lambda: c.delete('meter_kwh{customer="7"}')[0] == 204)
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
assert len(c.export('meter_kwh')[1]) == 9
audit = [line['action'] for line in c.get('/admin/deletes/audit')]
c.down()

done = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/restored')
assert done[0] == 0, done
restored = Cluster('r', port=9500, n=(3, 1, 1, 1), store=DATA + '/restored')
status, back = restored.export('meter_kwh{customer="7"}')
assert status == 200, back
verdict(not CONTROL or bool(back) or len(audit) != 2,
        f'after finalizing, c2 was listed as {listed} and took over, while /admin/upgrade said {upgrade["state"]} and named {sorted(upgrade["nodes"])}. '
        f'An erasure left {audit} in the audit, and a restore brought back {list(back)}')
