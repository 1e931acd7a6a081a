"""Two founders of a new topic die after a split's children were placed and before they were opened. Flushes hang, and status reports an outage.

Promised (docs/runbook.md): if the founders die before the topic holds anything, writes, reads and backups go on.
Happens: the parent serves every write and read, but a flush gives no answer, and status says that writes and reads are blocked.
A short pause of the storage node widens the window.

--control: only one founder dies.
"""
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(5, 1, 1, 1), regions=1, s3=True)
write = lambda: c.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(50)), timeout=10)[0]
assert write() == 204
assert until(lambda: all(node['state'] == 'up' for node in c.get('/admin/nodes')))
c.proxy.rule = lambda method, path: c.pause('s1') if method == 'PUT' and '/cluster/settings/' in path else None
bg(c.post, '/admin/regions/0/split')
assert until(lambda: len(found := c.regions()) == 3 and all(region['leader'] for region in found), 10, .02)
c.proxy.rule = lambda *_: None
c.kill(*['l4', 'l5'][CONTROL:])
c.resume('s1')
assert until(lambda: write() == 204) and c.export('m_v')[0] == 200
flush = c.post('/admin/flush', timeout=20)[0]
assert write() == 204
blocking = [problem['what'] for problem in c.get('/admin/problems') if problem['blocking']]
verdict(flush != 200 or blocking, f'writes and reads succeed; a flush gets {flush or "no answer in 20 s"}; blocking problems: {blocking}')
