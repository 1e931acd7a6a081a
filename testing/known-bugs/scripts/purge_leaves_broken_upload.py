"""Once a delete is `purged`, no object and no node's disk has its points or its emptied series' labels (docs/removing.md).

On a store that is a directory, a storage node that is killed during a flush leaves the file, with points and labels, in
STORE/.staging. No listing shows it, so the purge neither removes it nor waits for it: `--purge` succeeds and the erased customer
is still in the store. Only a process that starts over an hour later clears it. The control kills the node after the flush.
"""
import os, time
from lib import CONTROL, Cluster, bg, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
customer = os.urandom(12).hex()
staging = c.store + '/.staging'


def holders(root=c.dir):
    found = []
    for folder, _, names in os.walk(root):
        for path in (os.path.join(folder, name) for name in names if not folder.endswith('/logs')):
            try:
                found += [os.path.relpath(path, c.dir)] * (customer.encode() in open(path, 'rb').read())
            except FileNotFoundError:
                pass
    return found


def caught_in_upload():
    """Stops the node for a look, so that the kill is sure to fall within an upload."""
    if os.listdir(staging):
        c.pause('s1')
        time.sleep(.05)
        if holders(staging):
            return True
        c.resume('s1')
        time.sleep(.001)


for attempt in range(1 if CONTROL else 30):
    assert c.write(f'meter,customer={customer} kwh=1 {ms()}')[0] == 204
    assert c.write('\n'.join(f'other text="{os.urandom(500).hex()}" {ms() - i}' for i in range(0, 400_000, 100)))[0] == 204
    flush, caught = bg(c.post, '/admin/flush'), False
    while flush.is_alive() and not caught:
        caught = not CONTROL and caught_in_upload()
    if caught:
        break
c.kill('s1')
c.up()
assert holders()
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
status = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=100)[0]
state = c.get('/admin/deletes')[0]['state']
verdict(state == 'purged' and bool(holders()), f'the purge got {status} and the delete is {state}; the customer is in {holders()}')
