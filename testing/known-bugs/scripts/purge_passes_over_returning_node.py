"""A delete stays `purging` while a node is down, and once it is `purged` no node's disk has its points. Until an upgrade is
finalized only nodes of 0.4.0 are passed over (docs/removing.md: The purge).

The controller takes a node for one of 0.4.0 if it is up and has not answered a wipe 5 s after the purge. A node of the new release that was
down then has not been asked, so as it returns it is passed over, and never asked. The delete turns `purged` with the erased customer on its disk.
The control finalizes the upgrade first.
"""
import time
from lib import BIN, CONTROL, Cluster, OLD_BIN, ms, until, verdict
import pathlib

assert OLD_BIN, 'SKERRY_OLD_BIN is needed'
c = Cluster(n=(3, 2, 1, 1), bin=OLD_BIN, start=False)
c.bin = BIN
c.up()
if CONTROL:
    assert c.post('/admin/upgrade/finalize')[0] == 200
    time.sleep(7)
assert c.get('/admin/upgrade')['state'] == ('finalized' if CONTROL else 'ready')
NAME = 'QzErasedCustomerXw'


def traces():
    found = []
    for id in c.ids:
        for path in pathlib.Path(c.dir, id).rglob('*'):
            try:
                found += [str(path.relative_to(c.dir))] if path.is_file() and NAME.encode() in path.read_bytes() else []
            except FileNotFoundError:
                pass
    return found


assert until(lambda: {region['leader'] for region in c.regions()} == {'s1', 's2'})
assert c.write('\n'.join(f'meter,customer={name},id={i} kwh=1 {ms()}' for name in (NAME, 'other') for i in range(20)))[0] == 204
assert c.post('/admin/flush')[0] == 200
assert len(c.export('meter_kwh')[1]) == 40
assert any(path.startswith('s2/') for path in traces()), traces()

c.kill('s2')
assert c.delete(f'{{customer="{NAME}"}}')[0] == 204
status, text = c.post('/api/v1/admin/tsdb/clean_tombstones')
assert status == 503 and 's2' in text, (status, text)
c.start('s2')
assert until(lambda: [delete['state'] for delete in c.get('/admin/deletes')] == ['purged']), c.get('/admin/deletes')
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
time.sleep(20)
left = traces()
verdict(bool(left), f'20 s after the delete turned purged, with every node on the new release, the erased label is in {left}')
