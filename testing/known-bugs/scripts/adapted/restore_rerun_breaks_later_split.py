"""A restore can be run again if it is interrupted, and the new cluster's audit lacks the deletes that it undid (docs/backup.md).

A second run clears only `manifests/` of what the first left. Here the store fails the first run's last upload, and the operator
then picks the backup before. The first run's baseline for a topic that this backup does not have yet stays in the store. The new cluster
looks well, until its first split makes that topic: the children are sent to manifests that are gone, and never open.
The control leaves the first run out.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

a = Cluster('a', n=(3, 1, 1, 1), regions=2, s3=True)
now = ms()


def write(cluster, k):
    return cluster.write('\n'.join(f'meter,id={i} kwh={k} {now + k}' for i in range(40)))


def run(*words):
    done = a.run(*words)
    assert done[0] == 0, done


assert write(a, 1)[0] == 204
run('backup', '--url', a.url(), '--to', DATA + '/backups')
assert a.post('/admin/regions/0/split')[0] == 200
assert a.delete('meter_kwh{id="1"}')[0] == 204
run('backup', '--url', a.url(), '--to', DATA + '/backups')
a.down()

restore = ['restore', '--from', DATA + '/backups', '--store', 's3://bucket/new', '--undo-deletes', *a.s3]
if not CONTROL:
    a.proxy.rule = lambda method, path: 503 if method == 'PUT' and path.endswith('/new/cluster/spec') else None
    first = a.run(*restore)
    assert first[0] == 1 and 'cluster/spec' in first[1], first
    a.proxy.rule = lambda method, path: None
second = a.run(*restore, '--backup', '1')
if second[0] != 0:
    assert not CONTROL and 'empty' in second[1], second
    verdict(False, 'the second run is refused: ' + second[1])

b = Cluster('b', port=9500, n=(3, 1, 1, 1), store='s3://bucket/new', start=False)
b.s3 = a.s3
b.up()
assert write(b, 2)[0] == 204
before = b.export('meter_kwh')
assert before[0] == 200 and [len(points) for points in before[1].values()] == [2] * 40, before
audited = [line['action'] for line in b.get('/admin/deletes/audit')]

split = b.post('/admin/regions/0/split', timeout=40)
whole = until(lambda: b.export('meter_kwh') == before, 45, 1)
verdict(not whole or bool(audited),
        f'the audit has {audited} of the undone delete. After a split ({split[0]}) the regions are {[(r["id"], r["state"]) for r in b.regions()]}, '
        f'an export gets {"every point" if whole else b.export("meter_kwh")} and a write {write(b, 3)[0]}')
