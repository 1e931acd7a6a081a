"""A damaged audit page in the cluster's store is copied over the good one, and then no backup restores.

Promised (docs/backup.md): "Every checksum is checked on the way. A damaged file fails the command, which names it."

What happens: one bit of an object in cluster/audit/ goes bad in the cluster's store. `backup` copies audit pages without
checking them, and replaces a copy that differs. It exits 0. All backups in the target share that page, and every restore
reads it first. So even the earlier, sound backup fails with "skerry-audit is damaged", with --accept-data-loss too.

--control flips a bit of a data file in its place.
"""
import shutil
from lib import CONTROL, Cluster, DATA, ms, verdict
import glob

c = Cluster()
backups = DATA + '/backups'
assert c.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
assert c.delete('{meter="m7"}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0
assert c.run('backup', '--to', backups, '--verify')[0] == 0

path = glob.glob(c.store + ('/regions/1/*.data' if CONTROL else '/cluster/audit/*'))[0]
content = bytearray(open(path, 'rb').read())
content[len(content) // 2] ^= 1
open(path, 'wb').write(content)

print('the next backup:', c.run('backup', '--url', c.url(), '--to', backups))
c.down()
shutil.rmtree(c.store)  # the cluster is lost
code, text = c.run('restore', '--from', backups, '--backup', '1', '--store', DATA + '/restored', '--accept-data-loss')
verdict(code != 0, f'the restore of the earlier backup exits with {code}: {text.splitlines()[0]}')
