"""With a doubled slash after the bucket, as "$BUCKET/$PREFIX" often gives, `restore` exits with 0 and an empty cluster.

Promised: everything flushed restores from the store alone, and what is missing fails the restore. A backup that exits with 0 can be restored.

What happens: MinIO takes s3://bucket//c for s3://bucket/c, and lists its keys without the slash. Skerry cuts the prefix off by length, so it
gets `anifests/0/...`, and takes every listing for empty. The restore says "restored all that was flushed", "4 of 4 regions". A first backup to such a
place exits with 0, is then not found there, and the second never ends.

--control has one slash.
"""
import subprocess
from lib import CONTROL, Cluster, DATA, ms, verdict

c = Cluster(n=(3, 1, 1, 1), s3=True)
bucket = 's3://bucket/' + ('' if CONTROL else '/')
assert c.write('\n'.join(f'm,meter=m{i} v={i} {ms()}' for i in range(40)))[0] == 204 and c.post('/admin/flush')[0] == 200
backup = ['backup', '--url', c.url(), '--to', bucket + 'backups', *c.s3]
first, verified = c.run(*backup)[0], c.run('backup', '--to', bucket + 'backups', '--verify', *c.s3)[0]
try:
    second = c.run(*backup, timeout=30)[0]
except subprocess.TimeoutExpired:
    second = 'nothing in 30 s'
c.down()
code, said = c.run('restore', '--from', bucket + 'c', '--store', DATA + '/restored', *c.s3)
series = None
if code == 0:
    status, found = Cluster('r', port=9600, n=(3, 1, 1, 1), store=DATA + '/restored').export('m_v')
    assert status == 200, found
    series = len(found)
verdict(series not in (None, 40) or (first == 0 and (verified, second) != (0, 0)),
        f'restore exits with {code} ({said.splitlines()[0]}), and gives {series} of 40 series; backup exits with {first}, --verify with {verified}, the next backup with {second}')
