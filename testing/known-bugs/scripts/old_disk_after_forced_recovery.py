"""A log node that returns with an old disk catches up before it answers, and no one disk destroys data.

The log's three volumes are missing after a restart, and the operator runs the runbook's
`force-recovery --all-topics --accept-data-loss`. The cluster goes on, is healthy, and acknowledges new writes. Later ONE log
node restarts and finds its volume again, as it was before the forced recovery. It becomes ready, but keeps the given-up entries
under the sequence numbers that the new writes now have. The next replay from it loses those writes, with no error.

--control: that node restarts on a copy of its disk from just after the forced recovery, which is an old disk too.
"""
import os, shutil
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2)
t = ms() - 3600_000


def write(name, count):
    for i in range(count):
        assert until(lambda: c.write(''.join(f'{name},site=s{s} v={i} {t + i}\n' for s in range(8)))[0] == 204)


def points(name):
    status, series = until(lambda: (got := c.export(name + '_v'))[0] == 200 and got, 60, .5)
    return sum(map(len, series.values()))


def topic():
    return (c.get('/admin/topics') or [{}])[0]


write('given_up', 50)
c.down()
os.rename(f'{c.dir}/l1', f'{c.dir}/old')
for id in 'l2', 'l3', 's1':
    shutil.rmtree(f'{c.dir}/{id}')
done = c.run('force-recovery', '--store', c.store, '--all-topics', '--accept-data-loss')
assert done[0] == 0, done
c.up()
if CONTROL:
    shutil.rmtree(f'{c.dir}/old')
    c.pause('l1')
    shutil.copytree(f'{c.dir}/l1', f'{c.dir}/old')
    c.resume('l1')

write('new', 200)
assert points('new') == 1600 and points('given_up') == 0
assert until(lambda: len(topic().get('in_sync', [])) == 3)

c.kill('l1')
shutil.rmtree(f'{c.dir}/l1')
os.rename(f'{c.dir}/old', f'{c.dir}/l1')
c.start('l1')
if not until(lambda: c.ready('l1') or not c.alive('l1'), 40) or not c.alive('l1'):
    verdict(False, 'l1 does not serve from its old disk')

# Ordinary restarts, one at a time, until l1 happens to lead. Then the storage node replays.
for _ in range(8):
    assert until(lambda: len(topic().get('in_sync', [])) == 3)
    if (leader := topic()['leader']) == 'l1':
        break
    c.terminate(leader)
    c.up()
print(topic())
c.kill('s1')
c.up()
new, given_up = points('new'), points('given_up')
verdict(new != 1600 or given_up != 0, f'{new} of the 1600 points acknowledged after the recovery are left, and {given_up} given-up points are back')
