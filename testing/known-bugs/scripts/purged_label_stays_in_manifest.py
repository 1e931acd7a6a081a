"""Once a delete is `purged`, no object has the labels of series that have no points left (docs/removing.md, The purge).

With the brief's --write-buffer 2GiB, a region's buffer is frozen when it reaches 256 MiB, in the middle of its numbering of keys.
The manifest then carries every key of that numbering in clear, and later manifests copy them until the region has another write.
An import whose last request fills the buffer, a delete and a purge: the delete is `purged`, and the current manifest names the customer.
--control writes one more point before the delete.
"""
import os, time
from lib import CONTROL, Cluster, ENV, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, small=False, start=False,
            opts=dict(s='--write-buffer 2GiB', l='--heap 600MiB', g='--gateway-buffer 128MiB', c='--auto-split off'))
ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c.up()
customer, now = os.urandom(12).hex(), ms()


def holders():
    paths = [os.path.join(folder, name) for folder, _, names in os.walk(c.store) for name in names]
    return [os.path.relpath(path, c.store) for path in paths if customer.encode() in open(path, 'rb').read()]


def flushes():
    time.sleep(1)
    return [name for _, _, names in os.walk(c.store + '/regions') for name in names]


assert c.write(f'meter,customer={customer} kwh=1 {now}')[0] == 204
for request in range(30):  # 20 MB each, so the 14th passes 256 MiB
    assert c.write('\n'.join(f'event,site=a text="{"x" * 1000}" {now - request * 20_000 - i}' for i in range(20_000)))[0] == 204
    if request >= 11 and until(flushes, 3):
        break
if CONTROL:
    assert c.write(f'event,site=a text="x" {now + 1}')[0] == 204
assert c.post('/admin/flush')[0] == 200
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
status = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=100)[0]
state = c.get('/admin/deletes')[0]['state']
verdict(state == 'purged' and bool(holders()), f'after {request + 1} requests, the purge got {status} and the delete is {state}; the customer is in {holders()}')
