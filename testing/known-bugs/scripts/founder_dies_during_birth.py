"""A dead log node's replicas are rebuilt on a spare, a split is finished after any crash, flush and drain return.

A split adds a topic. One of its three founders is killed after it has answered the other two, while the topic's birth is on its
way to the object store. The birth names all three as voters, so the other two wait for the dead one for good, beside two spares.
The split never ends, two healthy log nodes never get ready again, and /admin/flush (and so every backup) never returns.

--outage: the store refuses the birth for 12 s, and the founder is killed 2 s into that. Its old answer still counts 10 s later.
--control: the same node is killed just after the split.
"""
import sys, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(5, 2, 1, 1), s3=True, opts=dict(c='--replace-log-after 5s'))
t = ms() - 3600_000
assert c.write(''.join(f'm,site=s{s} v=1 {t}\n' for s in range(16)))[0] == 204
time.sleep(2)


def rule(method, path):
    if method == 'PUT' and path.split('?')[0].endswith('/log/members/1/1') and not CONTROL:
        first.append(time.monotonic())
        since = time.monotonic() - first[0]
        if '--outage' not in sys.argv or since > 2:
            c.kill('l5')
        if '--outage' in sys.argv and since < 12:
            return 403


first = []
c.proxy.rule = rule
split = bg(c.post, '/admin/regions/0/split', timeout=120)
if CONTROL:
    split.join(60)
    c.kill('l5')
assert until(lambda: not c.alive('l5'), 30), 'no birth was seen'
c.ids.remove('l5')

settled = lambda: all(map(c.ready, c.ids)) and all(r['state'] == 'active' for r in c.regions())
time.sleep(3)
until(settled, 45, .5)
print('forget:', until(lambda: (r := c.post('/admin/nodes/l5/forget'))[0] == 200 and r, 15, 1) or c.post('/admin/nodes/l5/forget'))
flush = c.post('/admin/flush', timeout=15)[0]
unready = [id for id in c.ids if not c.ready(id)]
states = {r['id']: r['state'] for r in c.regions() if r['state'] != 'active'}
print([(topic['id'], topic['waiting']) for topic in c.get('/admin/topics')], 'problems:', c.get('/admin/problems'))
print('a write:', c.write(''.join(f'm,site=s{s} v=2 {t + 1}\n' for s in range(16)), timeout=10)[0])
verdict(unready or states or flush != 200, f'unready log nodes: {unready}; regions not active: {states}; flush: {flush or "no answer"}')
