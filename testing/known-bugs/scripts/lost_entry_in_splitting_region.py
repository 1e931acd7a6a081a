"""O6, docs/runbook.md (Lost quorum): force-recovery keeps all that was flushed, and a region of which every replica lacks an entry
"goes on from its manifest".

One unflushed entry is damaged on all three log disks, and the region is then split. The split cannot finish, since the parent cannot
replay. force-recovery names the region and exits 0, but leaves it as it is: its flushed points stay unreadable.

--control: no split.
"""
import os, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict
import glob

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(l='--topic-budget 8MiB'))
now = ms()
assert c.write(f'm v=1 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
for part in range(30):
    assert c.write(f'filler v="{os.urandom(40_000).hex()}" {now + part}')[0] == 204
time.sleep(2)
c.down()
for id in logs:
    for path in glob.glob(f'{c.dir}/{id}/data/*'):
        content = open(path, 'rb').read()
        if b'DAMAGE-HERE' in content:
            open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
for id in c.ids:
    c.start(id)
assert until(lambda: any('every replica lacks' in c.log(id) for id in logs))
assert until(lambda: [r['state'] for r in c.regions()] == ['active'])
if not CONTROL:
    assert until(lambda: c.post('/admin/regions/0/split', timeout=5) and len(c.regions()) == 3)

for attempt in 1, 2:
    c.down()
    code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
    assert code == 0 and 'region 0 loses all its unflushed writes' in said, said
    shutil.rmtree(c.dir + '/s1')
    for id in c.ids:
        c.start(id)
    if answer := until(lambda: (found := c.export('m_v'))[0] == 200 and found, 30, .5):
        break
verdict(not answer or now not in answer[1]['__name__=m_v'], f'after {attempt} forced recoveries the export gives {answer or c.export("m_v")}')
