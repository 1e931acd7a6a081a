"""A delete that is purged while a restore or a backup copies is listed as `purged` in the new cluster, which shows its points.

Promised (D11; docs/removing.md, Deletes): a restore leaves out erasures, and "a restored cluster has applied every delete in its backup before it starts".

What happens: files are slow to copy from a running cluster's store. Meanwhile a customer is deleted and purged. The restore exits with 0.
The new cluster lists the delete as purged, and has the customer's series in the regions that were copied early. No later purge removes them.
With --backup a slow backup is restored, and nobody asks for the purge. It starts by itself, here early through 1 MiB of other selectors, and otherwise within the hour.

--control deletes alike, with no purge.
"""
import sys, threading, time
from lib import CONTROL, Cluster, DATA, StoreProxy, bg, ms, req, until, verdict

BACKUP = '--backup' in sys.argv
c = Cluster(n=(3, 1, 1, 1), regions=24, s3=True, opts={'s': '--deletion-delay 1s'})
assert c.write('\n'.join(f'm,customer={who},meter=m{i} v=1 {ms()}' for who in ('4711', 'other') for i in range(40)))[0] == 204
assert c.post('/admin/flush')[0] == 200
slow, reached, go = StoreProxy(9495, c.port + 90), threading.Event(), threading.Event()
slow.rule = lambda method, path: None if not path.endswith('.data') or '/regions/0/' in path or '/regions/1/' in path else (reached.set(), go.wait(), None)[-1]
s3, new = ['--s3-endpoint', 'http://127.0.0.1:9495'], DATA + '/new'
words = ['backup', '--url', c.url(), '--to', 's3://bucket/backups'] if BACKUP else ['restore', '--from', c.store, '--store', new]
copy = bg(c.run, *words, *s3)
assert reached.wait(60)
time.sleep(2)
assert c.delete('{customer="4711"}')[0] == 204


def first_delete(cluster):
    listed = cluster.get('/admin/deletes')
    return min(listed['deletes'] if isinstance(listed, dict) else listed, key=lambda delete: delete['id'])


first = first_delete(c)['id']
if CONTROL:
    time.sleep(5)
elif BACKUP:
    for other in [bg(c.delete, '{customer="%s"}' % (str(i) + 'x' * 15000)) for i in range(72)]:
        other.join()
        assert other.result[0] == 204, other.result
    assert until(lambda: 'are purged from the store' in c.log('c1'), 22)
else:
    assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
assert c.export('{customer="4711"}') == (200, {})
go.set()
copy.join()
assert copy.result[0] == 0, copy.result
if BACKUP:
    done = c.run('restore', '--from', 's3://bucket/backups', '--store', new, *s3)
    assert done[0] == 0, done
c.down()
r = Cluster('r', port=9600, n=(3, 1, 1, 1), store=new)
shown = len(r.export('{customer="4711"}')[1])
audited = str(first) in req(r.http('g1'), 'GET', '/admin/deletes/audit')[1]
purge = r.post('/api/v1/admin/tsdb/clean_tombstones')[0]
listed = first_delete(r)
status, left = r.export('{customer="4711"}')
assert status == 200 and len(r.export('{customer="other"}')[1]) == 40
verdict(shown > 0, f'the new cluster shows {shown} of the 40 deleted series, and {len(left)} after a purge of its own ({purge}); '
        f'its audit has the delete: {audited}; it lists it as {listed["state"] if listed["id"] == first else "too old to list"}')
