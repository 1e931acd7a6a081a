"""A restored cluster has applied every delete in its backup, and a purged delete's points are nowhere.

0.4.0 backs a cluster up while a delete finishes, between the copy of the manifest and that of the settings. It restores
that backup, and leaves the delete to the new cluster's controller. That controller dies in its first second, while a
write goes on to be flushed, and the cluster is next started with this release. The region's manifest now has a
gateway's mark, so its leader records the delete as done and removes nothing. The points show for good, and their delete
is listed as purged. The control has no write before the upgrade. Needs SKERRY_OLD_BIN and MinIO.
"""
import time
from lib import BIN, CONTROL, Cluster, DATA, OLD_BIN, ms, until, verdict
import glob

old = Cluster('old', n=(3, 1, 1, 1), regions=1, s3=True, bin=OLD_BIN)
at = ms() - 60_000
assert old.write('\n'.join(f'meter,customer={name} kw=1 {at + i}' for name in ('gone', 'kept') for i in range(50)))[0] == 204
deletes = []


def delete_meanwhile(method, path):
    if method == 'PUT' and '/backups/' in path and '/manifests/' in path and not deletes:
        deletes.append(old.delete('{customer="gone"}')[0])


old.proxy.rule = delete_meanwhile
done = old.run('backup', '--url', old.url(), '--to', 's3://bucket/backups', *old.s3)
assert done[0] == 0 and deletes == [204], (done, deletes)
old.down()

for attempt in range(6):
    store = f'{DATA}/store{attempt}'
    done = old.run('restore', '--from', 's3://bucket/backups', '--store', store, *old.s3)
    assert done[0] == 0, done
    c = Cluster(f'new{attempt}', port=9600, n=(3, 1, 1, 1), store=store, bin=OLD_BIN, opts={'s': '--flush-age 1s'}, start=False)
    if CONTROL:
        break
    for id in c.ids:
        c.start(id)
    assert until(lambda: c.write(f'meter,customer=new kw=1 {at}')[0] == 204, step=.01)
    c.kill('c1')
    restored = len(glob.glob(store + '/regions/0/*.data'))
    time.sleep(4)
    flushed = len(glob.glob(store + '/regions/0/*.data')) > restored
    missed = flushed and c.export('{customer="gone"}')[1]
    c.down()
    if missed:
        break
else:
    raise AssertionError("0.4.0's controller ran the delete first in every attempt")

c.bin = BIN
c.up()
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
states = [delete['state'] for delete in c.get('/admin/deletes')]
status, series = c.export('meter_kw')
assert status == 200 and states == ['purged'] and len(series['__name__=meter_kw,customer=kept']) == 50, (states, series)
assert CONTROL or '__name__=meter_kw,customer=new' in series, series
left = len(series.get('__name__=meter_kw,customer=gone', {}))
verdict(left > 0, f'the delete is {states[0]}, and {left} of its 50 points show')
