"""`restore --match` leaves out what the cluster at --url has erased since the backup (docs/backup.md: Erasures), whatever a clock did.

A delete's id is the time, or the last id plus one. After one delete under a controller whose clock was ahead, a cluster and the copy
restored from it count on from the same number. The restore keeps the erasures of both in one map by id, so the original's erasure
replaces the copy's, and a customer whom the copy has erased is written back into it.
The control leaves the clock alone. Needs libfaketime.
"""
from lib import CONTROL, Cluster, DATA, ms, verdict
import glob

a = Cluster('a', n=(3, 1, 1, 1), regions=2, start=False)
if not CONTROL:
    a.env_of['c1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME='+1d',
                          FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
a.up()


def run(*words):
    done = a.run(*words)
    assert done[0] == 0, done
    return done[1]


def erase(cluster, customer):
    assert cluster.delete(f'{{customer="{customer}"}}')[0] == 204
    assert cluster.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
    assert cluster.export(f'{{customer="{customer}"}}') == (200, {})
    return max(delete['id'] for delete in cluster.get('/admin/deletes'))


assert a.write('\n'.join(f'meter,customer={i} kwh=1 {ms()}' for i in range(10)))[0] == 204
erase(a, 0)
a.terminate('c1')
a.env_of.clear()
a.up()
run('backup', '--url', a.url(), '--to', DATA + '/backups')
run('restore', '--from', DATA + '/backups', '--store', DATA + '/copy')
b = Cluster('b', port=9500, n=(3, 1, 1, 1), store=DATA + '/copy')

ids = erase(a, 1), erase(b, 2)
output = run('restore', '--from', DATA + '/backups', '--match', 'meter_kwh', '--url', b.url())
status, back = b.export('{customer="2"}')
assert status == 200 and b.export('{customer="3"}')[1], back
verdict(bool(back), f'the erasures of the two clusters have the ids {ids}. After the restore the copy has {list(back)} of the customer it erased: {output!r}')
