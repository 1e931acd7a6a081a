"""Once a delete is `purged`, no object and no node's disk has its points or its emptied series' labels (docs/removing.md).

A storage node freezes during a flush, and its region fails over. A customer is erased; `--purge` rightly fails, naming the node.
The node wakes, and the delete is `purged` at once, but the node also finishes its flush: it uploads a file with the erased points
after the store was checked. That stays for --deletion-delay, or until a later sweep if the node is restarted.
The control kills and restarts the node instead.
"""
import os, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1)
customer = os.urandom(12).hex()
leader = c.regions()[0]['leader']


def holders():
    found = []
    for folder, _, names in os.walk(c.dir):
        for path in (os.path.join(folder, name) for name in names if not folder.endswith('/logs')):
            try:
                found += [os.path.relpath(path, c.dir)] * (customer.encode() in open(path, 'rb').read())
            except FileNotFoundError:
                pass
    return found


assert c.write(f'meter,customer={customer} kwh=1 {ms()}')[0] == 204
for part in range(10):
    assert c.write('\n'.join(f'other,id={part}-{i} a={i}.25,b={part},c=3 {ms()}' for i in range(20_000)))[0] == 204
flush = bg(c.post, '/admin/flush')
flush.join(.15)
c.kill(leader) if CONTROL else c.pause(leader)
print('at the fault the customer is in', holders())
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
print('the first purge got', c.post('/api/v1/admin/tsdb/clean_tombstones'))
c.start(leader) if CONTROL else c.resume(leader)
purged = until(lambda: c.get('/admin/deletes')[0]['state'] == 'purged', 60)
time.sleep(10)
verdict(bool(purged and holders()), f'10 s after the delete was listed as purged, the customer is in {holders()}')
