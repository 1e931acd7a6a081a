"""`restore --accept-data-loss` cannot get past a file that is cut short.

Promised (docs/backup.md, restore): "A missing or damaged file fails the restore. With --accept-data-loss it is named and
left out."

What happens: a data file of the backup is shorter than it should be, as after a full disk or an interrupted copy. The
read ends in EOFException, which Copier takes neither for damage nor for a missing file. The restore fails with or
without the flag, so nothing at all is restored.

--control damages the same file without changing its size.
"""
import os
from lib import CONTROL, Cluster, DATA, ms, verdict
import glob

c = Cluster()
backups = DATA + '/backups'
assert c.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0
c.down()

[path] = glob.glob(backups + '/regions/1/*.data')
size = os.path.getsize(path)
os.truncate(path, size // 2)
if CONTROL:
    os.truncate(path, size)

code, text = c.run('restore', '--from', backups, '--store', DATA + '/restored', '--accept-data-loss')
verdict(code != 0, f'restore --accept-data-loss exits with {code}: {text}')
