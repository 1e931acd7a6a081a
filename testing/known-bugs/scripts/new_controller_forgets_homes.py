"""After a whole restart, a late storage node's regions never go back if the controller restarts before the node returns.

Promised (M7, docs/controller.md): the regions of a later node "go back when it returns". In the control the controller runs on.
"""
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=4, opts=dict(c='--balance off'))
leaders = lambda: [region['leader'] for region in c.regions()]
assert until(lambda: leaders().count('s2') == 2)
before = leaders()
c.down()
c.ids.remove('s2')
c.up()
assert until(lambda: leaders() == ['s1'] * 4)
if not CONTROL:
    c.kill('c1')
c.ids.append('s2')
c.up()
verdict(not until(lambda: leaders() == before, 20), f'leaders before: {before}; after: {leaders()}')
