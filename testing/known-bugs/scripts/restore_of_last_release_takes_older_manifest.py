"""A restore from a store that only 0.5.0 has written exits 0 without flushed points, if the store has lost a region's newest manifest.

Promised (docs/backup.md): a cluster's own store restores "everything that was flushed", and damage is reported.
Happens: 0.5.0 keeps no notes of checkpoints, so the new release's restore takes the replaced manifest for the newest.
In the control the new release has written the store, which has the same loss.
The script also holds if the restore fails and names the manifest.
"""
import glob, os
from lib import BIN, CONTROL, Cluster, DATA, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=BIN if CONTROL else os.environ['SKERRY_LAST_BIN'])
for batch in range(2):
    assert c.write('\n'.join(f'm,meter=m{batch}_{i} v=1 {ms()}' for i in range(20)))[0] == 204
    assert c.post('/admin/flush')[0] == 200
c.down()
stored = sorted(glob.glob(c.store + '/manifests/0/0/*.manifest'), key=lambda p: int(os.path.basename(p).split('-')[2]))
assert len(stored) >= 2, stored
os.remove(stored[-1])
c.bin = BIN
code, said = c.run('restore', '--from', c.store, '--store', DATA + '/restored')
print(code, said)
if code != 0:
    assert os.path.basename(stored[-1]) in said, said
    verdict(False, 'the restore reports the loss')
status, found = Cluster('new', 9600, n=(3, 1, 1, 1), store=DATA + '/restored').export('m_v')
assert status == 200, found
verdict(len(found) != 40, f'the restore that exited with 0 has {len(found)} of 40 flushed series')
