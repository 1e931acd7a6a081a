"""`restore --match` leaves points out for an erasure that the receiving cluster made before the backup.

Promised (docs/backup.md): the receiving cluster "need not be the one that was backed up", and a restore leaves out what
was erased "since their backup".

What happens: a staging cluster is emptied with `delete --purge`. Later, production takes new points and is backed up, and
the backup is restored into staging. "Since" is judged by the id of production's latest delete, which is 0 if it never
had one. So staging's old erasure counts as later than the backup. The restore writes nothing, and exits 0.

--control has production delete an unrelated series before its backup.
"""
from lib import CONTROL, Cluster, DATA, ms, verdict

staging = Cluster('staging', 9600, n=(3, 1, 1, 1))
assert staging.write(f'm,meter=old v=1 {ms()}')[0] == 204
assert staging.run('delete', '--match', 'm_v', '--purge', '--yes', '--url', staging.url())[0] == 0

production = Cluster(n=(3, 1, 1, 1))
assert production.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
if CONTROL:
    assert production.delete('unrelated')[0] == 204
assert production.run('backup', '--url', production.url(), '--to', DATA + '/backups')[0] == 0

code, text = staging.run('restore', '--from', DATA + '/backups', '--match', 'm_v', '--url', staging.url())
found = staging.export('m_v')[1]
verdict(code == 0 and len(found) != 40, f'exit {code}, with {len(found)} of 40 series restored: ' + ' / '.join(text.splitlines()))
