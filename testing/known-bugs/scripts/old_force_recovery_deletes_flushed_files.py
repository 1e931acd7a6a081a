"""Force-recovery "keeps all that was flushed", and a release that meets a format it does not know "says so and does not guess".

The log's disks are lost, and the operator's own machine still has 0.5.0. Its force-recovery checks no format level, and takes each manifest
of version 4 for a damaged one. It exits 0, the region goes on empty, and its leader then deletes the flushed files as orphans.
--control runs this release's force-recovery.
"""
import glob, os, shutil
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 3s'))
now = ms()
assert c.write(f'm v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
c.down()
[flushed] = glob.glob(c.store + '/regions/0/*.data')
for id in 'l1', 'l2', 'l3', 's1':
    shutil.rmtree(f'{c.dir}/{id}')
force = 'force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss'
c.bin = BIN if CONTROL else os.environ['SKERRY_LAST_BIN']
code, said = c.run(*force)
print(code, said)
c.bin = BIN
if code != 0:  # a refusal keeps the promise
    assert c.run(*force)[0] == 0
for id in c.ids:
    c.start(id)
if not until(lambda: c.write(f'm v=2 {now + 1}')[0] == 204, 40, .5):  # and so does a topic that waits to be forced again
    c.down()
    assert c.run(*force)[0] == 0
    c.up()
assert c.post('/admin/flush')[0] == 200
points = until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1].get('__name__=m_v', {})
gone = now not in points and until(lambda: not os.path.exists(flushed), 20)
verdict(now not in points, f'1 was flushed; the export has {list(points.values())}' + (', and its file is deleted from the store' if gone else ''))
