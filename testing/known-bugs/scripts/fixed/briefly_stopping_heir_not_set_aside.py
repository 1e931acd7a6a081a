"""A storage node that keeps stopping for 0.4 s while it takes over a dead node's region is not set aside, and writes to its other regions wait.

Promised (docs/controller.md): late answers are excused during a replay "unless it keeps stopping altogether". The store holds back one region's
manifests, so that the takeover lasts. In the control it does not, and the same node begins to stutter once the takeover is done.
"""
import time
from lib import CONTROL, Cluster, bg, ms, q, until, verdict

c = Cluster(n=(3, 4, 1, 1), regions=4, s3=True, opts={'c': '--balance off --auto-split off'})
assert c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(60)))[0] == 204 and c.post('/admin/flush')[0] == 200
home = {k: c.get('/admin/locate?' + q(series=f'm_v{{k="{k}"}}'))['region'] for k in range(60)}
region = lambda: next(r for r in c.regions() if r['id'] == 0)
node = lambda id: next(n for n in c.get('/admin/nodes') if n['id'] == id)
dead, waits = region()['leader'], []
assert sum(r['leader'] == dead for r in c.regions()) == 1, c.regions()


def write():
    while True:
        sent = time.monotonic()
        c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in home if home[k] != 0))
        waits.append(time.monotonic() - sent)
        time.sleep(.02)


def stutter():
    while True:
        c.pause(heir)
        time.sleep(.4)
        c.resume(heir)
        time.sleep(.05)


for _ in range(4):
    bg(write)
time.sleep(6)
if not CONTROL:
    c.proxy.rule = lambda method, path: time.sleep(40) if method == 'GET' and '/manifests/0/0/' in path else None
c.kill(dead)
heir = until(lambda: (leader := region()['leader']) != dead and leader)
if CONTROL:
    assert until(lambda: region()['state'] == 'active' and c.export('m_v')[0] == 200)
time.sleep(1)
waits.clear()
began = time.monotonic()
bg(stutter)
state = until(lambda: (now := node(heir)['state']) in ('slow', 'down', 'sick') and now, 40)
took = time.monotonic() - began
verdict(took > 20, f'{heir} stuttered for {took:.0f} s and is {state or "not set aside"}; '
        f'writes to the other regions waited over 0.3 s {sum(wait > .3 for wait in waits)} times')
