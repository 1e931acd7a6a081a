"""W4 (P8): no one region stops the others. A region whose leaders die one after another is held.

That counts only deaths within 5 s of the replay. Here each leader of region 0 dies 7 s after it, as at a flush that kills, and the region is
handed to one node after another. The deaths are SIGKILLs, which the controller cannot tell from crashes. --control kills at once.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 3, 1, 1), regions=3, opts=dict(c='--balance off'))
assert c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(100)))[0] == 204
state, killed, epoch = lambda: (c.regions() or [{}])[0], [], -1
while True:
    region = until(lambda: (r := state()) and (r['state'] == 'held' or r['state'] == 'active' and r['epoch'] > epoch) and r, step=.02)
    if region['state'] == 'held' or len(killed) == (10 if CONTROL else 5):
        break
    time.sleep(0 if CONTROL else 7)
    leader, epoch = (region := state())['leader'], region['epoch']
    c.kill(leader)
    c.start(leader)
    killed.append(leader)
verdict(region['state'] != 'held', f'after its leaders {killed} died in turn, region 0 is {region["state"]}; problems: {[p["what"] for p in c.get("/admin/problems")]}')
