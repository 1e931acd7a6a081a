"""A restart keeps placement, and `--balance off` stops balancing.

A cluster that had split a region is restored. With `--balance off` an operator drains one storage node, and puts all regions on
another. Then the controller restarts. In the control the split is made after the restore.
"""
import time
from lib import CONTROL, Cluster, DATA, ms, until, verdict

OPTS = dict(c='--balance off')
old = Cluster('old', n=(3, 1, 1, 1), regions=5, opts=OPTS)
assert old.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(100)))[0] == 204
assert CONTROL or old.post('/admin/regions/0/split')[0] == 200
assert old.post('/admin/flush')[0] == 200
old.down()
done = old.run('restore', '--from', old.store, '--store', DATA + '/restored')
assert done[0] == 0, done

c = Cluster(n=(3, 3, 1, 1), store=DATA + '/restored', opts=OPTS)
assert not CONTROL or c.post('/admin/regions/0/split')[0] == 200
time.sleep(5)
assert c.post('/admin/nodes/s3/drain')[0] == 200
placement = lambda: {r['id']: r['leader'] for r in c.regions()}
for region in placement():
    assert until(lambda: c.post(f'/admin/regions/{region}/move?to=s1')[0] == 200)
time.sleep(10)
before = placement()
assert set(before.values()) == {'s1'}, before
c.terminate('c1')
c.up()
time.sleep(10)
moves = [(m['region'], m['to'], m['reason']) for m in c.get('/admin/moves')]
verdict(placement() != before, f'before the controller restarted: {before}; after: {placement()}; moves: {moves}')
