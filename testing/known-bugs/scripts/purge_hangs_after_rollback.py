"""After a node is rolled back to 0.4.0, no purge ends, if the same controller had seen one before.

Promised: until an upgrade is finalized any node can be rolled back (docs/runbook.md, Upgrade), and for a purge "nodes of
0.4.0 are passed over" (docs/removing.md, The purge).

What happens: the controller passes over only nodes that have never answered its Wipe. s1 answered one while it ran the
new release. Once it is rolled back it answers none, and is waited for: `delete --purge` hangs for its 10 minutes, and
every later delete stays `purging` on "the disks of s1", with every node up.

--control has no purge before the rollback. It needs SKERRY_OLD_BIN.
"""
from lib import BIN, CONTROL, Cluster, OLD_BIN, ms, until, verdict

c = Cluster(bin=OLD_BIN)


def restart(id, bin):
    c.terminate(id)
    c.bin_of[id] = bin
    c.start(id)
    assert until(lambda: c.ready(id))


def erase(meter):
    assert c.delete(f'{{meter="{meter}"}}')[0] == 204
    return c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=60)


assert c.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
for id in c.ids:
    restart(id, BIN)
if not CONTROL:
    assert erase('m1')[0] == 204
restart('s1', OLD_BIN)
status, _ = erase('m2')
latest = c.get('/admin/deletes')[0]
verdict(status != 204, f'the purge answers {status or "nothing in 60 s"}; the delete is {latest["state"]}, waiting for: {latest.get("waiting_for")}')
