"""In a store outage a region fails over past its live follower, to a node that cannot open it, and stays there until the store is back.

Promised (docs/promises.md): without the store, a dead leader's regions fail over only to nodes that need no manifest, such as their followers.
Happens: two regions with the same follower were on each of the last six leaders to die, so they tie for the blame and are parted.
The control has the same outage after one death fewer, so that they do not tie.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 6, 1, 1), regions=2, s3=True, opts=dict(c='--followers 1 --balance off'))
write = lambda: c.write(''.join(f'm,site=s{s} v=1 {ms()}\n' for s in range(32)), timeout=5)[0]
view = lambda: [(r['leader'], r['followers'], r['state']) for r in c.regions()]


def calm():
    well = lambda leader, followers, state: state == 'active' and followers and all(map(c.alive, [leader, *followers]))
    found = until(lambda: (now := view()) and all(well(*region) for region in now) and now, 40)
    assert found, view()
    return found


def gather():
    """Puts both regions on one node, and returns it."""
    leader = calm()[0][0]
    assert until(lambda: calm()[1][0] == leader or c.post(f'/admin/regions/1/move?to={leader}')[0] == 200, 20, .5)
    time.sleep(7)  # A leader that dies within 5 s of its replay counts as another kind of death.
    return leader


assert write() == 204 and c.post('/admin/flush')[0] == 200
for _ in range(4 if CONTROL else 5):
    leader = gather()
    c.kill(leader)
    calm()
    c.start(leader)
    assert until(lambda: c.ready(leader), 40)
leader = gather()
follower = calm()[0][1][0]
if calm()[1][1] != [follower]:
    others = [id for id in c.ids if id[0] == 's' and id not in (leader, follower)]
    assert all(c.post(f'/admin/nodes/{id}/drain')[0] == 200 for id in others)
    assert until(lambda: calm()[1][1] == [follower])
    assert all(c.post(f'/admin/nodes/{id}/undrain')[0] == 200 for id in others)
    time.sleep(3)  # Nothing shows when a follower has caught up.
before = calm()
assert write() == 204
c.proxy.rule = lambda *_: 503
c.kill(leader)
resumed = until(lambda: write() == 204, 25)
verdict(not resumed, f'writes {"go on" if resumed else "fail for 25 s"}; before the death {before}, and after it {view()}')
