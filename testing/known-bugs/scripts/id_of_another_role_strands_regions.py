"""A second process with the --id of one that answers is refused (docs/deploying.md: Identity), and no one node's flag stops the others.

The start looks for a twin only among its own role. deploy/systemd/storage.conf says that "the other roles take the same first block",
which has `id = s1`. A controller with that id is let in, deposes the active one, and rewrites s1's record as a controller's. That is
stored, so it outlasts the mistake: the storage node is ignored from then on, and its regions never fail over or come back.
The control gives the second controller an id of its own.
"""
import time
from lib import BIN, CONTROL, Cluster, ms, req, spawn, until, verdict

c = Cluster(n=(3, 2, 1, 1))
now = ms()


def write(k):
    return c.write('\n'.join(f'meter,id={i} kwh={k} {now + k}' for i in range(100)))


assert write(0)[0] == 204
assert until(lambda: {region['leader'] for region in c.regions()} == {'s1', 's2'}), c.regions()
second = spawn([BIN, 'controller', '--id', 'c2' if CONTROL else 's1', '--store', c.store, '--dir', c.dir + '/second', '--small',
                '--listen', '127.0.0.1:9480'], c.dir + '/logs/second.log')
assert until(lambda: second.poll() is not None or req(9480, 'GET', '/-/healthy')[0] == 200), c.log('second')
time.sleep(12)
refused = second.poll() is not None
second.terminate()
second.wait()

# The mistake is over. Every node is restarted, as it was configured.
time.sleep(5)
c.down()
for id in c.ids:
    c.start(id)
assert until(lambda: all(map(c.ready, ('l1', 'l2', 'l3', 'c1', 's2'))) and c.get('/admin/nodes'), 90)
if until(lambda: write(1)[0] == 204, 45, 1):
    status, series = c.export('meter_kwh')
    assert status == 200 and len(series) == 100 and all(len(points) == 2 for points in series.values()), (status, series)
    verdict(not refused and not CONTROL, f'the second controller was {"" if refused else "not "}refused, and after a restart writes and reads work')

stranded = [region['id'] for region in c.regions() if region['state'] != 'active']
remedies = {path: c.post('/admin/' + path, timeout=20)[1].strip() for path in
            ['nodes/s1/drain', 'nodes/s1/forget'] + [f'regions/{id}/move?to=s2' for id in stranded[:1]]}
listed = [(node['role'], node['state']) for node in c.get('/admin/nodes') if node['id'] == 's1']
verdict(True, f'with the second controller gone and all nodes restarted, s1 is listed as {listed}, the regions {stranded} have no leader, '
              f'writes get {write(2)[0]} and an export {c.export("meter_kwh")[0]}; the remedies answer {remedies}')
