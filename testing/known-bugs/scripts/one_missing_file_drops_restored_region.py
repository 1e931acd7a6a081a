"""In a restored cluster, one missing file costs `restore --accept-data-loss` and `force-recovery` all of its region's sound files.

Promised: a missing file "is named and left out, or its region goes back one manifest", and force-recovery keeps all that was flushed.

What happens: every manifest of a restored cluster has version 1, however many files it lists. If one of those is missing, the region
"goes back" to no manifest at all. Here 1 of 4 files is lost, and none of the points come back.
With --force the topic is forced on in place. The region then answers 200 with nothing, and its new leader deletes the three sound files.

--control damages the file and does not delete it; with --force it leaves the file alone.
"""
import os, shutil, sys
from lib import CONTROL, Cluster, DATA, ms, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=1)
now, second, third = ms(), DATA + '/second', DATA + '/third'
for i in range(4):
    assert c.write(f'm,meter=m{i} v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
c.down()
assert c.run('restore', '--from', c.store, '--store', second)[0] == 0
r = Cluster('r', n=(3, 1, 1, 1), store=second, opts={'s': '--deletion-delay 1s'})
assert len(r.export('m_v')[1]) == 4
r.down()
files = sorted(glob.glob(second + '/regions/0/*.data'))
assert len(files) == 4, files
if not CONTROL:
    os.remove(files[0])
if '--force' in sys.argv:
    for id in r.ids:
        shutil.rmtree(f'{r.dir}/{id}')
    code, said = c.run('force-recovery', '--store', second, '--all-topics', '--accept-data-loss')
    assert code == 0, said
    r.up()
    status, found = r.export('m_v')
    until(lambda: not any(map(os.path.exists, files)), 12)
    left = sum(map(os.path.exists, files))
    verdict(left < 3 or (status == 200 and len(found) < 3), f'the export answers {status} with {len(found)} series, and {left} of the 4 files are left. It said: {said}')
if CONTROL:
    open(files[0], 'r+b').write(b'\xff' * 40)
code, said = c.run('restore', '--from', second, '--store', third, '--accept-data-loss')
assert code == 0, said
status, found = Cluster('t', n=(3, 1, 1, 1), store=third).export('m_v')
assert status == 200, found
verdict(len(found) < 3, f'with 1 of 4 files bad, {len(found)} of 4 series are restored. It said: {said}')
