"""Once a delete is `purged`, the store has none of its points or labels (D11). Store calls "whose outcome is unknown" are tolerated (docs/promises.md).

The store sits on one upload of a flush until it times out, and the leader uploads the file again. A customer is erased and purged, and the storage node restarts.
Then the store applies the first upload. The delete stays `purged`, while the customer is in the store.
The script holds if the purge waits, or the object is gone within 60 s of further writes and flushes. --control has the store apply it before the delete.
"""
import os, threading, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True)
customer, held, release = os.urandom(12).hex(), [], threading.Event()


def rule(method, path):
    if method == 'PUT' and path.endswith('.data') and not held:
        held.append(path)
        release.wait()


def holders():
    found = []
    for folder, _, names in os.walk(c.dir + '/minio/bucket'):
        for name in names:
            try:
                found += [os.path.relpath(folder, c.dir + '/minio/bucket')] * (customer.encode() in open(os.path.join(folder, name), 'rb').read())
            except FileNotFoundError:
                pass
    return found


c.proxy.rule = rule
assert until(lambda: c.write(f'meter,customer={customer} kwh=1 {ms()}\nmeter,customer=other kwh=2 {ms()}')[0] == 204, 30)
assert until(lambda: c.post('/admin/flush', timeout=100)[0] == 200, 100) and held and holders()
if CONTROL:
    release.set()
    time.sleep(2)
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
purge = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=20)[0]
print('the purge got', purge, 'and left the customer in', holders())
c.kill('s1')
c.start('s1')
assert until(lambda: c.ready('s1'), 60)
release.set()
time.sleep(2)
broken = lambda: c.get('/admin/deletes')[0]['state'] == 'purged' and holders()


def mended():
    c.write(f'meter,customer=other kwh=3 {ms()}')
    c.post('/admin/flush')
    return not broken()


until(mended, 60, 3)
verdict(bool(broken()), f'the delete is {c.get("/admin/deletes")[0]["state"]}, and the customer is in {holders()}')
