"""A dead log node's replicas are rebuilt on a spare, a split is finished after any crash, flush and drain return.

A log node's machine dies silently just before a split that needs a new topic, and is chosen as one of its three founders. Two
spare log nodes are up. The topic never starts and its dead founder is never replaced. The split never ends, two healthy log
nodes never get ready again, and /admin/flush (and so every backup) never returns. `forget` of the dead node succeeds and
changes nothing.

--control: the machine dies just after the split.
"""
import time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(5, 2, 1, 1), opts=dict(c='--replace-log-after 5s'))
t = ms() - 3600_000
assert c.write(''.join(f'm,site=s{s} v=1 {t}\n' for s in range(16)))[0] == 204
time.sleep(2)

if not CONTROL:
    c.pause('l5')
split = bg(c.post, '/admin/regions/0/split', timeout=120)
split.join(10 if CONTROL else 2)
c.kill('l5')
c.ids.remove('l5')

settled = lambda: all(map(c.ready, c.ids)) and all(r['state'] == 'active' for r in c.regions())
until(settled, 30, .5)
print('forget:', until(lambda: (r := c.post('/admin/nodes/l5/forget'))[0] == 200 and r, 15, 1))
until(settled, 15, .5)
flush = c.post('/admin/flush', timeout=15)[0]
unready = [id for id in c.ids if not c.ready(id)]
states = {r['id']: r['state'] for r in c.regions() if r['state'] != 'active'}
print([(topic['id'], topic['waiting']) for topic in c.get('/admin/topics')], 'problems:', c.get('/admin/problems'))
verdict(unready or states or flush != 200, f'unready log nodes: {unready}; regions not active: {states}; flush: {flush or "no answer"}')
