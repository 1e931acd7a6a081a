"""A restore from a cluster's own store exits 0 without flushed points, if the store has lost a region's newest manifest.

Promised (docs/backup.md): a cluster's own store restores "everything that was flushed", and damage is reported.
Happens: the replaced manifest is still in the store, for --deletion-delay, and the restore takes it for the newest, though
the newer flush's file lies beside it. In the control the store loses the replaced manifest instead.
The script also holds if the restore fails and names the manifest.
"""
import os
from lib import CONTROL, Cluster, DATA, ms, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=1)
for batch in range(2):
    assert c.write('\n'.join(f'm,meter=m{batch}_{i} v=1 {ms()}' for i in range(20)))[0] == 204
    assert c.post('/admin/flush')[0] == 200
c.down()
stored = sorted(glob.glob(c.store + '/manifests/0/0/*.manifest'), key=lambda p: int(os.path.basename(p).split('-')[2]))
assert len(stored) >= 2, stored
os.remove(stored[-2 if CONTROL else -1])
code, said = c.run('restore', '--from', c.store, '--store', DATA + '/restored')
print(code, said)
if code != 0:
    assert not CONTROL and 'manifest' in said, said
    verdict(False, 'the restore reports the loss')
status, found = Cluster('new', 9600, n=(3, 1, 1, 1), store=DATA + '/restored').export('m_v')
assert status == 200, found
verdict(len(found) != 40, f'the restore that exited with 0 has {len(found)} of 40 flushed series')
