"""Half of a rolled-up series is deleted by mistake. `restore --match` without that range brings none of it back.

Promised (docs/backup.md): `restore --match` undoes a delete. The control has no rollups.
"""
from lib import CONTROL, Cluster, ms, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // HOUR * HOUR - 240 * HOUR
backups = c.store + '-backups'
assert c.write('\n'.join(f'm,site=s1 v={i} {start + i * 60_000}' for i in range(1, 601)))[0] == 204
assert c.post('/admin/flush')[0] == 200
if not CONTROL:
    assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
    assert until(lambda: sum(map(len, c.export('m_v', rollups='last')[1].values())) < 20, 120, 1), 'nothing was rolled up'
before = c.export('m_v', rollups='last')[1]
assert before and c.run('backup', '--to', backups, '--url', c.url())[0] == 0
assert c.delete('m_v', start // 1000, (start + 5 * HOUR) // 1000)[0] == 204
status, said = c.run('restore', '--from', backups, '--match', 'm_v', '--url', c.url())
verdict(c.export('m_v', rollups='last')[1] != before, f'the restore exits with {status}: {said[-300:]}')
