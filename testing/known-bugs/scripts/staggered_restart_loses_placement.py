"""After a restart of the whole cluster, the first storage node back is given every region if the others need 6 s more.

Promised (M7, O7): after a restart of the whole cluster, failover waits for the nodes to return, so the placement is kept. Nodes start in any order.
The control has all storage nodes back before the controller.
"""
import time
from lib import CONTROL, Cluster, ms, req, until, verdict

c = Cluster(n=(3, 3, 1, 1), regions=12, opts=dict(c='--balance off', s='--write-buffer 32MiB'))
leaders = lambda: [r['leader'] for r in c.regions()]
listens = lambda *ids: until(lambda: all(req(c.http(id), 'GET', '/-/healthy')[0] == 200 for id in ids))
assert until(lambda: all(leaders().count(id) == 4 for id in ('s1', 's2', 's3')))
assert until(lambda: c.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(1000)))[0] == 204)
time.sleep(2)
before = leaders()
c.down()
for id in ['l1', 'l2', 'l3', 's1'] + ['s2', 's3'] * CONTROL:
    c.start(id)
assert listens('s1', *['s2', 's3'] * CONTROL)
c.start('c1')
assert until(lambda: c.ready('c1'))
time.sleep(6)
c.up()
kept = until(lambda: leaders() == before, 30, 1)
verdict(not kept, f'leaders before: {" ".join(before)}; after: {" ".join(leaders())}')
