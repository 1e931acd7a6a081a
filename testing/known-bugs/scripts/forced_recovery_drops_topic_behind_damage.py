"""O6, docs/runbook.md (Lost quorum): force-recovery keeps "all that the survivors hold". If the best disk's newest journal file is
damaged, a region loses "the entries that were synced together with the damaged bytes", and more only after a change of its leader.

Two log disks are lost, and the survivor has one bad byte in its newest journal file. After that entry a region was split, which added a
topic. Every write to the children is sound on that disk, and is dropped without a word.

--control: the split comes before the damaged entry.
"""
import shutil, time
from lib import CONTROL, Cluster, ms, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=2, opts={'c': '--balance off --auto-split off'})
now = ms()


def damaged_entry():
    time.sleep(.5)
    assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
    time.sleep(.5)


def write(step):
    assert c.write('\n'.join(f'm,id={id} v={step} {now + step}' for id in range(10)))[0] == 204


write(0)
if not CONTROL:
    damaged_entry()
assert c.post('/admin/regions/0/split')[0] == 200
assert until(lambda: [len(topic['in_sync']) for topic in c.get('/admin/topics')] == [3, 3])
write(1)
if CONTROL:
    damaged_entry()
for step in range(2, 20):
    write(step)
time.sleep(2)
c.down()
[path] = [path for path in glob.glob(c.dir + '/l3/data/journal-*') if b'DAMAGE-HERE' in open(path, 'rb').read()]
content = open(path, 'rb').read()
open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
for id in 'l1', 'l2', 's1':
    shutil.rmtree(f'{c.dir}/{id}')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert code == 0, said
c.up()
kept = sum(map(len, until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1].values()))
verdict(kept != 200, f'{kept} of 200 acknowledged points are left, and none of them was in the damaged entry')
