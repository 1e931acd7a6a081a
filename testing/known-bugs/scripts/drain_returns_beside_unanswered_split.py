"""O4, M12: a node whose drain has returned may be stopped and forgotten, and a split is finished.

Two of five log nodes are idle spares, and a split chooses both as founders of a new topic. The store makes that put of the settings, but
fails as it answers, and then for a few seconds. The controller takes the split for failed, so both spares' drains return, and the operator
stops them. When the controller next reads the settings it finds a topic with one founder, which is never born.

--control: the store fails just before it makes the put.
"""
import threading
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(5, 2, 1, 1), s3=True, opts=dict(c='--replace-log-after 5s'))
assert c.write(''.join(f'm,site=s{s} v=1 {ms()}\n' for s in range(16)))[0] == 204
assert until(lambda: sum(n['role'] == 'log' and n['state'] == 'up' for n in c.get('/admin/nodes')) == 5)
out = threading.Event()


def rule(method, path):
    if out.is_set():
        return 503
    if method == 'PUT' and '/cluster/settings/' in path:
        out.set()
        return 503 if CONTROL else 'lose'


c.proxy.rule = rule
split = c.post('/admin/regions/0/split', timeout=120)
assert out.is_set() and split[0] != 200, split
drains = [bg(c.post, f'/admin/nodes/{spare}/drain', timeout=120) for spare in ('l4', 'l5')]
until(lambda: all(drain.result for drain in drains), 10)
c.proxy.rule = lambda *_: None
for spare, drain in zip(('l4', 'l5'), drains):
    drain.join()
    assert drain.result[0] == 200, drain.result
    c.terminate(spare)
    c.ids.remove(spare)
assert CONTROL or until(lambda: len(c.get('/admin/topics')) == 2, 30), 'the controller reads the settings every 10 s'
done = until(lambda: all(r['state'] == 'active' for r in c.regions()), 45)
flush = c.post('/admin/flush', timeout=15)[0]
unready = [id for id in c.ids if not c.ready(id)]
states = {r['id']: r['state'] for r in c.regions() if r['state'] != 'active'}
print([(t['id'], t['replicas'], t['waiting']) for t in c.get('/admin/topics')], 'problems:', c.get('/admin/problems'))
print('forget:', c.post('/admin/nodes/l4/forget'))
verdict(not done or flush != 200, f'split: {split}; flush: {flush or "no answer"}; unready: {unready}; regions not active: {states}')
