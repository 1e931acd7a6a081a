"""A replica overwrites a point without the label. After a backup that replica is erased. A restore leaves the replica out, and shows the overwritten value.

Promised: an overwritten value never comes back. In the control the erasure comes before the backup.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t = ms() - 600_000
backups = c.store + '-backups'
assert c.write(f'm v=7 {t}\nm v=1 {t - 60_000}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(f'm,replica=a v=8 {t}')[0] == 204
steps = [('backup', '--to', backups), ('delete', '--yes', '--purge', '--match', 'm_v{replica="a"}')]
for step in [*(reversed(steps) if CONTROL else steps), ('restore', '--from', backups, '--match', 'm_v')]:
    status, said = c.run(*step, '--url', c.url())
    assert status == 0, said
[points] = c.export('m_v')[1].values()
verdict(t in points, f'7 was overwritten by a replica that is erased; after the restore that time has {points.get(t)}')
