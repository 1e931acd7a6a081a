"""A drain of a log node returns when every replica has moved, and a dead node's replicas are rebuilt on a spare.

No fault is needed. Regions are split while a log node is drained, so that four topics are dropped as their replicas move.
With --dead the node is killed and not drained. The control splits the same regions just before.
"""
import sys
from lib import CONTROL, Cluster, bg, ms, until, verdict
import re

DEAD = '--dead' in sys.argv
c = Cluster(n=(3, 2, 1, 1), regions=8, init=['--topics', '8'], opts=dict(c='--replace-log-after 5s'))
assert c.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(100)))[0] == 204
split = lambda region: c.post(f'/admin/regions/{region}/split')
assert split(0)[0] == 200  # adds topic 8, for the children; region N is alone in topic N
c.ids.append('l4')
c.up()
assert until(lambda: any(n['id'] == 'l4' and n['state'] == 'up' for n in c.get('/admin/nodes')))
splits = {}
if CONTROL:
    assert all(split(region)[0] == 200 for region in range(1, 8))
if DEAD:
    c.kill('l1')
else:
    drain = bg(c.post, '/admin/nodes/l1/drain', timeout=90)
holding = lambda: [t['id'] for t in c.get('/admin/topics') or [dict(id='?', replicas=['l1'])] if 'l1' in t['replicas']]


def moved():
    for topic in set(map(int, re.findall(r'topic (\d+): changing replicas', c.log('c1')))) - set(splits):
        if 1 <= topic <= 7 and not CONTROL:
            splits[topic] = bg(split, topic)
    return not holding()


done = until(moved, 60, .02)
assert all(each.join() or each.result[0] == 200 for each in splits.values()), [each.result for each in splits.values()]
topics = [(t['id'], t['replicas'], t['in_sync']) for t in c.get('/admin/topics')]
text = f'l1 was {"killed" if DEAD else "drained"} beside the spare l4, and regions {sorted(splits)} were split meanwhile. '
if done:
    verdict(False, text + f'Every replica moved: {topics}')
text += f'After 60 s l1 still has topics {holding()}; (topic, replicas, in sync): {topics}; problems: {c.get("/admin/problems")}'
c.kill('c1')
c.start('c1')
verdict(True, text + f'. A restart of the controller {"mends it" if until(lambda: not holding(), 40) else "does not mend it"}')
