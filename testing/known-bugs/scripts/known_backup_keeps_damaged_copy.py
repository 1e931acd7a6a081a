"""A backup exits with 0 though it cannot be restored, because it keeps a copy that has rotted without reading it.

Promised: a backup holds every write acknowledged before it began.
Happens: one bit flips in each copy, with its size and time unchanged. The next backup reads a seventh of them, though the cluster has
good ones, and --keep 1 makes it the only backup. The script also holds if that backup fails.
"""
import os
from lib import CONTROL, Cluster, DATA, ms, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=8)
assert c.write(''.join(f'm,k={k} v={k} {ms()}\n' for k in range(2000)))[0] == 204
backup = lambda: c.run('backup', '--url', c.url(), '--to', DATA + '/backups', '--keep', '1')
assert backup()[0] == 0
for path in [] if CONTROL else glob.glob(DATA + '/backups/regions/*/*.data'):
    was, content = os.stat(path), bytearray(open(path, 'rb').read())
    content[len(content) // 2] ^= 1
    open(path, 'r+b').write(content)
    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
second = backup()
restore = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/restored')
verdict(second[0] == 0 and restore[0] != 0, f'the second backup exits with {second[0]}, and its restore with {restore[0]}: {restore[1][-250:]}')
