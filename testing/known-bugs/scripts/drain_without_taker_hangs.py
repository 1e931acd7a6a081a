"""A drain is refused if no other storage node could take the regions (docs/runbook.md; docs/controller.md: 409).

The check counts every other node that is not down or drained, but regions go only to nodes that are not sick or slow. With the only other
node sick, the drain is accepted and stored, moves nothing, and its caller waits (10 minutes, for a 504). The node that does the work is now
drained: when it restarts, its regions have nowhere to go.
The control leaves the other node's link to the store alone.
"""
import time
from lib import CONTROL, Cluster, StoreProxy, bg, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), s3=True, start=False)
link = StoreProxy(c.port + 93, c.port + 90)
c.opts['s2'] = f'--s3-endpoint http://127.0.0.1:{link.port}'
c.up()
now = ms()


def write(k):
    return c.write('\n'.join(f'meter,id={i} kwh={k} {now + k}' for i in range(100)))


def node(id):
    return next(node for node in c.get('/admin/nodes') if node['id'] == id)


assert write(0)[0] == 204
assert until(lambda: node('s1')['leads'] and node('s2')['leads'])
if not CONTROL:
    link.rule = lambda method, path: 403
    bg(c.post, '/admin/flush')
    assert until(lambda: node('s2')['state'] == 'sick' and node('s2')['leads'] == 0, 90), node('s2')
    assert write(1)[0] == 204

status, text = c.post('/admin/nodes/s1/drain', timeout=45)
after = node('s1')
if status == 409 or (status == 200 and after['leads'] == 0):
    verdict(False, f'the drain got {status} {text.strip()}')
assert node('s2')['state'] == 'sick', node('s2')
c.terminate('s1')
c.start('s1')
until(lambda: c.ready('s1'), 30)
time.sleep(10)
verdict(True, f'with s2 sick, the drain of s1 got {status or "no answer in 45 s"}, and left it {after["state"]} with {after["leads"]} regions. '
              f'After a restart of s1 a write gets {write(2)[0]}, and the regions are {[(r["leader"], r["state"]) for r in c.regions()]}')
