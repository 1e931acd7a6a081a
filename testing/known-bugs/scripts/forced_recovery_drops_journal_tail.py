"""O6, docs/runbook.md (Lost quorum): force-recovery keeps "all that the survivors hold". If every replica lacks an entry, the region loses
that entry, and the rows of series that it was the first to name.

Two log disks are lost, and the survivor has one bad byte in an entry of its newest journal file. Every later write, in every region,
is sound on that disk, and is dropped without a word. --control leaves out the bad byte.
"""
import glob, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=4)
now = ms()
for step in range(20):
    assert c.write('\n'.join(f'm,id={id} v={step} {now + step}' for id in range(10)))[0] == 204
    if step == 0:
        assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
time.sleep(2)
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
c.down()
[path] = [path for path in glob.glob(c.dir + '/l3/data/journal-*') if b'DAMAGE-HERE' in open(path, 'rb').read()]
if not CONTROL:
    content = open(path, 'rb').read()
    open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
for id in 'l1', 'l2', 's1':
    shutil.rmtree(f'{c.dir}/{id}')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert code == 0, said
c.up()
kept = sum(map(len, until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1].values()))
verdict(kept != 200, f'{kept} of 200 acknowledged points are left, and none of them was in the damaged entry')
