"""Force-recovery keeps all that was flushed, and the topic goes on.

Two log disks are lost while the third lacks one unflushed entry, which it would have fetched from them. force-recovery exits 0 and names
no region, but the region's flushed points cannot be read until the cluster is stopped and forced a second time.
--control leaves the survivor's entry sound.
"""
import os, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(l='--topic-budget 8MiB'))
now = ms()
assert c.write(f'm v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
for part in range(30):
    assert c.write(f'filler v="{os.urandom(40_000).hex()}" {now + part}')[0] == 204
time.sleep(2)
assert until(lambda: len(c.get('/admin/topics')[0]['in_sync']) == 3)
c.down()
for path in [] if CONTROL else glob.glob(f'{c.dir}/l3/data/*'):
    content = open(path, 'rb').read()
    open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
for id in 'l1', 'l2', 's1':
    shutil.rmtree(f'{c.dir}/{id}')
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
print(said)
assert code == 0
for id in c.ids:
    c.start(id)
assert until(lambda: c.ready('g1') and c.regions())
answers = []
until(lambda: answers.append(c.export('m_v')) or answers[-1][0] == 200, 20, .5)
verdict(answers[-1] != (200, {'__name__=m_v': {now: 1}}), f'20 s after the cluster is back, an export of the flushed point gives {answers[-1]}')
