"""Force-recovery "keeps all that was flushed and all that the survivors hold".

One unflushed entry is damaged on all three log disks. After force-recovery the region has lost all its unflushed writes, before and after
that entry, though all three survivors hold them undamaged. --control damages one disk only, and forces all the same.
"""
import os, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict
import glob

logs = ['l1', 'l2', 'l3']
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(l='--topic-budget 8MiB'))
now = ms()
assert c.write(f'm v=0 {now}')[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(f'm v=1 {now + 1}')[0] == 204
assert c.write(f'text v="DAMAGE-HERE" {now}')[0] == 204
for part in range(30):  # so that the entry is not in the journal's last segment
    assert c.write(f'filler v="{os.urandom(40_000).hex()}" {now + part}')[0] == 204
assert c.write(f'm v=2 {now + 2}')[0] == 204
time.sleep(2)
c.down()
for id in logs[:1] if CONTROL else logs:
    for path in glob.glob(f'{c.dir}/{id}/data/*'):
        content = open(path, 'rb').read()
        if b'DAMAGE-HERE' in content:
            open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
for id in c.ids:
    c.start(id)
read = lambda: (found := c.export('m_v'))[0] == 200 and found
assert until(read if CONTROL else lambda: any('every replica lacks' in c.log(id) for id in logs))
time.sleep(2)
c.down()
code, said = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
print(said)
assert code == 0
shutil.rmtree(c.dir + '/s1')
for id in c.ids:
    c.start(id)
values = list(until(read)[1]['__name__=m_v'].values())
verdict(values != [0, 1, 2], f'of 0 (flushed), 1 (before the damaged entry) and 2 (after it), the export has {values}')
