"""docs/runbook.md (Lost quorum): "If the latest directories exist, put them back and start the nodes. Nothing is lost, unless a topic
took writes meanwhile. One that was idle since the old copy may do so, and must then be forced on in turn, so stop the writers first."

The writers ARE stopped. The cluster is started once on old log directories, and then all three latest ones are put back. The storage
node had claimed the regions of the idle topics on the old disks, and their leaders noted the new epochs in the store. So those topics
now say that the latest directories are "behind the object store", and serve nothing.

--control: the cluster is not started on the old directories.
"""
import os, shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

logs = 'l1', 'l2', 'l3'
c = Cluster(n=(3, 1, 1, 1), regions=12, init=['--topics', '12', '--partition-by', 'site'])
t = ms() - 3600_000


def swap(id, out, into):
    os.rename(f'{c.dir}/{id}', f'{c.dir}/{id}.{out}')
    os.rename(f'{c.dir}/{id}.{into}', f'{c.dir}/{id}')


assert until(lambda: c.write(''.join(f'm,site=s{s} v=0 {t}\n' for s in range(64)))[0] == 204)
time.sleep(2)
c.kill(*logs)
for id in logs:
    shutil.copytree(f'{c.dir}/{id}', f'{c.dir}/{id}.old')
c.up()
for i in range(1, 37):
    assert until(lambda: c.write(f'm,site=s0 v={i} {t + i}\n')[0] == 204)
time.sleep(12)
c.down()

for id in logs:
    swap(id, 'latest', 'old')
if not CONTROL:
    for id in c.ids:
        c.start(id)
    assert until(lambda: any('serves nothing' in c.log(id) for id in logs))
    time.sleep(12)
    c.down()
for id in logs:
    open(f'{c.dir}/logs/{id}.log', 'w')
    swap(id, 'old', 'latest')
for id in c.ids:
    c.start(id)
got = until(lambda: (got := c.export('m_v'))[0] == 200 and got, 40, .5)
points = got and sum(map(len, got[1].values()))
stuck = sorted({line.split('RollbackGuard: ')[1].split('. ')[0] for id in logs for line in c.log(id).splitlines() if 'serves nothing' in line})
verdict(points != 100, f'with all latest disks back, {points} of 100 points are served; {len(stuck)} topics say: {stuck[:1]}')
