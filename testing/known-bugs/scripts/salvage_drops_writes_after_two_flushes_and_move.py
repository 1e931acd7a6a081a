"""A forced recovery that salvages a damaged journal drops the writes that a region took after two flushes and a move.

Promised (O6, docs/runbook.md): force-recovery keeps "all that the survivors hold".
A region flushes twice, moves and takes 20 more writes. Two log disks are lost, and the survivor has one bad byte in an entry from before the flushes.
The control flushes once.
"""
import glob, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1)
now = ms()
assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
for flush in range(1 if CONTROL else 2):
    time.sleep(.5)
    assert c.write(f'early v=1 {now + flush}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.post('/admin/regions/0/move')[0] == 200
for step in range(20):
    assert c.write(f'm v={step} {now + step}')[0] == 204
time.sleep(2)
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
c.down()
[path] = [path for path in glob.glob(c.dir + '/l3/data/journal-*') if b'DAMAGE-HERE' in open(path, 'rb').read()]
content = open(path, 'rb').read()
open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
for id in 'l1', 'l2', 's1', 's2':
    shutil.rmtree(f'{c.dir}/{id}')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert code == 0, said
c.up()
kept = sum(map(len, until(lambda: (found := c.export('m_v'))[0] == 200 and found)[1].values()))
verdict(kept != 20, f'{kept} of 20 acknowledged points are left, and none of them was in the damaged entry')
