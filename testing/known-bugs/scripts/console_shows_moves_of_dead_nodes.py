"""The console shows the cluster as it is.

Both storage nodes are killed, one just after the other. Long after, the page still counts moves to a dead node as under way.
--control leaves the second node running.
"""
from browser import Console
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 2, 1, 1), opts=dict(c='--balance off --failure-timeout 30s'))
page = Console(c)
assert until(lambda: c.post('/admin/regions/0/move?to=s1')[0] == 200)
if not CONTROL:
    c.pause('s2')
c.kill('s1')
assert until(lambda: 'failover' in page.text('#moves'))
if not CONTROL:
    c.kill('s2')
assert until(lambda: page.text('#storage tbody').count('down') == (1 if CONTROL else 2))
moving = lambda: page.text('#summary div:last-child dd')
verdict(not until(lambda: moving() == '0', 20, 1), f'the page counts {moving()} moves under way: {" ".join(page.text("#moves tbody").split())[:200]}')
