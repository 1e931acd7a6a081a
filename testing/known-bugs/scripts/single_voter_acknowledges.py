"""A 204 means that the points are synced on two log nodes, so no one disk can lose them.

l1 and l2 are lost, and the topic is forced on with the survivor l3, as in the runbook. One new log node is started, and the cluster is
ready. But the new node is never given a replica, and l3 commits alone. When l3 then loses its disk, the acknowledged writes are gone.

--control: two new log nodes are started.
"""
import shutil
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2)
t = ms() - 3600_000
c.down()
for id in 'l1', 'l2', 's1':
    shutil.rmtree(f'{c.dir}/{id}')
done = c.run('force-recovery', '--store', c.store, '--topic', '0', '--survivors', 'l3', '--accept-data-loss')
assert done[0] == 0, done
c.ids = ['l3', 'l4'] + ['l5'] * CONTROL + ['s1', 'c1', 'g1']
for id in c.ids:
    c.start(id)
until(lambda: len((c.get('/admin/topics') or [{}])[0].get('in_sync', [])) >= 2 + CONTROL, 45)
print(c.get('/admin/topics'))

acknowledged = 0
for i in range(50):
    if c.write(''.join(f'm,site=s{s} v={i} {t + i}\n' for s in range(8)))[0] != 204:
        break
    acknowledged += 8
if not acknowledged:
    verdict(False, 'nothing is acknowledged')

c.kill('l3', 's1')
shutil.rmtree(f'{c.dir}/l3')
c.start('l3')
c.start('s1')
got = until(lambda: (got := c.export('m_v'))[0] == 200 and got, 30, .5)
left = sum(map(len, got[1].values())) if got else 0
print([line[:200] for line in c.log('l3').splitlines() if 'serves nothing' in line][-1:])
verdict(left < acknowledged, f'after the loss of one log disk, {left} of {acknowledged} acknowledged points can be read')
