"""docs/runbook.md (Lost quorum): "If the latest directories exist, put them back and start the nodes. Two of a topic's three are enough.
Nothing is lost, unless a topic took writes meanwhile."

As latest_disks_set_aside_for_old_one, but the WHOLE cluster is started once on the old log directories. No client runs. With the latest
directories of l2 and l3 back, both are set aside for l1's old log of topic 0, and the cluster stays down.

--control starts only the log nodes on the old directories.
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
for id in logs if CONTROL else c.ids:
    c.start(id)
assert until(lambda: any('serves nothing' in c.log(id) for id in logs))
time.sleep(10)
c.down()
for id in 'l2', 'l3':
    swap(id, 'old', 'latest')
for id in c.ids:
    c.start(id)
got = until(lambda: (got := c.export('m_v'))[0] == 200 and got, 25, .5)
points = got and sum(map(len, got[1].values()))
stuck = sorted({line.split('Recovery: ')[1].split('. ')[0] for line in c.log('l1').splitlines() if 'are empty or damaged' in line})
verdict(points != 100, f'with two latest disks back, {points} of 100 points are served; {len(stuck)} topics say: {stuck[:1]}')
