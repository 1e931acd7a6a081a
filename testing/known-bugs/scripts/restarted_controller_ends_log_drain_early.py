"""A drain of a log node returns when every replica has moved, and survives a change of controller.

l4 holds a replica of a topic that a split has added. It is drained just as the only controller restarts, over a store that takes
0.2 s for each call on the settings. When the drain returns, l4 is stopped, as the runbook says. The control waits 5 s before the drain.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(4, 2, 1, 1), regions=2, s3=True, opts=dict(c='--balance off'))
assert c.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(100)))[0] == 204
assert c.post('/admin/regions/0/split')[0] == 200
topics = lambda: {t['id']: (t['replicas'], t['in_sync']) for t in c.get('/admin/topics')}
before = topics()
assert 'l4' in before[1][0] and 'l4' not in before[0][0], before

c.proxy.rule = lambda method, path: time.sleep(.2) if 'settings' in path else None
c.terminate('c1')
c.start('c1')
if CONTROL:
    c.up()
    time.sleep(5)
assert until(lambda: c.post('/admin/nodes/l4/drain')[0] == 200, 60)
begun = 'topic 1: changing replicas' in c.log('c1')
c.kill('l4')
verdict(not begun, f'the drain of l4 got 200 {"after the controller had moved" if begun else "before the controller had begun to move"}'
                   f' its replica of topic 1, one of {before[1][0]}')
