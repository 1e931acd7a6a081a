"""Regions that are held in a store outage are never tried again until it ends, so a node that crashed thrice leaves them unreadable though it is back.

Promised: if a storage node restarts while the store is away, reads go on once it has replayed. A held region is tried again after 20 s.
Happens: s1 is killed three times, each soon after its start, and then runs well. Its regions stay held. In the control the store is up.
"""
import time
from lib import CONTROL, Cluster, bg, ms, req, until, verdict

c = Cluster(n=(3, 3, 1, 1), regions=6, s3=True, opts=dict(s='--flush-age 3s'))
write = lambda: c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(60)))[0]
assert write() == 204 and c.post('/admin/flush')[0] == 200
bg(lambda: until(lambda: write() and None, 300, .3))
time.sleep(3)
if not CONTROL:
    c.proxy.rule = lambda *_: 503
time.sleep(8)
for _ in range(3):
    c.kill('s1')
    time.sleep(1)
    c.start('s1')
    assert until(lambda: c.ready('s1'))
    time.sleep(1)
read = lambda: req(c.http('g1'), 'GET', '/api/v1/query?query=count(m_v)', timeout=5)[0]
answered = until(lambda: read() == 200, 60, 1)
verdict(not answered, 'reads are answered' if answered else f'no read in 60 s; regions: {[(r["leader"], r["state"]) for r in c.regions()]}')
