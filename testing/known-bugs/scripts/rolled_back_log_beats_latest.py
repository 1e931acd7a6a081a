"""One old disk is tolerated, and force-recovery "keeps all that the survivors hold".

All three log nodes are started on old directories. The topic rightly serves nothing, but it holds an election and logs an entry
of a higher term. The operator puts back the latest directories of l2 and l3; that of l1 is gone. So there is one old disk. But
its log now counts as the best: l2 and l3 never finish their recovery, and log nothing about it. Forcing the topic on with all
three as survivors, as the runbook says, does not bring it back either.

--one: only l3's latest directory is left. After the forced recovery the topic serves, without what the survivor l3 holds.
--control: the nodes are not started on the old directories in between. The disks are otherwise the same.
"""
import os, shutil, sys, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2)
t, logs = ms() - 3600_000, ('l1', 'l2', 'l3')


def write(times):
    for i in times:
        assert until(lambda: c.write(''.join(f'm,site=s{s} v={i} {t + i}\n' for s in range(8)))[0] == 204)


def points(seconds):
    got = until(lambda: (got := c.export('m_v'))[0] == 200 and got, seconds, .5)
    return got and sum(map(len, got[1].values()))


def swap(id, out, into):
    os.rename(f'{c.dir}/{id}', f'{c.dir}/{id}.{out}')
    os.rename(f'{c.dir}/{id}.{into}', f'{c.dir}/{id}')


def start():
    for id in c.ids:
        c.start(id)


write(range(10))
for id in logs:
    c.pause(id)
for id in logs:
    shutil.copytree(f'{c.dir}/{id}', f'{c.dir}/{id}.old')
for id in logs:
    c.resume(id)
write(range(10, 100))
time.sleep(12)
c.down()

for id in logs:
    swap(id, 'latest', 'old')
if not CONTROL:
    start()
    assert until(lambda: any('serves nothing' in c.log(id) for id in logs))
    c.down()
for id in ['l3'] if '--one' in sys.argv else ['l2', 'l3']:
    swap(id, 'old', 'latest')
start()
left = points(30)
if left is not None:
    verdict(left != 800, f'with the latest disks back, {left} of 800 points are served')

c.down()
shutil.rmtree(f'{c.dir}/s1')
done = c.run('force-recovery', '--store', c.store, '--topic', '0', '--survivors', 'l1,l2,l3', '--accept-data-loss')
assert done[0] == 0, done
start()
left = points(30)
verdict(left != 800 or '--one' not in sys.argv, 'with the latest disks back the topic stays down; after force-recovery '
        + ('it is still down' if left is None else f'{left} of 800 points are served'))
