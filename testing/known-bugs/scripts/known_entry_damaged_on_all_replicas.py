"""One entry that is damaged on all three log disks makes its whole region unreadable, with its flushed and its undamaged points.

Promised: the loss of a topic's log disks costs the unflushed writes that only they held, and nothing that was flushed, once an operator
accepts that with force-recovery. The damage itself is outside the fault model.
Happens: force-recovery as in the runbook does not bring the region back. In the control only one disk is damaged.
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
assert c.write(f'm v=2 {now + 1}')[0] == 204
time.sleep(2)
c.down()
for id in logs[:1] if CONTROL else logs:
    for path in glob.glob(f'{c.dir}/{id}/data/*'):
        content = open(path, 'rb').read()
        if b'DAMAGE-HERE' in content:
            open(path, 'r+b').write(content.replace(b'DAMAGE-HERE', b'DAMAGE_HERE'))
read = lambda: (found := c.export('m_v'))[0] == 200 and found
for id in c.ids:
    c.start(id)
answer = until(read, 25)
if not answer:
    c.down()
    print(c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss'))
    shutil.rmtree(c.dir + '/s1')
    for id in c.ids:
        c.start(id)
    answer = until(read, 40)
verdict(not answer or now not in answer[1]['__name__=m_v'], f'the export gives {answer or c.export("m_v")}; ready log nodes: {list(filter(c.ready, logs))}')
