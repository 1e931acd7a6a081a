"""If only the controller cannot reach the object store, a storage node that stutters keeps its regions, and every wide write waits for it.

Promised (docs/promises.md): requests wait "for a few seconds, until it is set aside". All storage nodes reach the store, so any heir could serve.
In the control the controller reaches it too.
"""
import time
from lib import CONTROL, Cluster, StoreProxy, bg, ms, until, verdict


class OwnLink(Cluster):
    def command(self, id):
        return [word.replace(f':{self.proxy.port}', f':{link.port}') if id == 'c1' else word for word in super().command(id)]


c = OwnLink(n=(3, 4, 1, 1), regions=4, s3=True, opts={'c': '--balance off --auto-split off'}, start=False)
link = StoreProxy(c.port + 93, c.port + 90)
c.up()
victim, waits = c.regions()[0]['leader'], []


def write():
    while True:
        sent = time.monotonic()
        c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(60)))
        waits.append(time.monotonic() - sent)
        time.sleep(.02)


def stutter():
    while True:
        c.pause(victim)
        time.sleep(.63)
        c.resume(victim)
        time.sleep(.07)


for _ in range(4):
    bg(write)
link.rule = lambda method, path: None if CONTROL else 503
time.sleep(20)
waits.clear()
began = time.monotonic()
bg(stutter)
relieved = until(lambda: (found := c.regions()) and all(r['leader'] != victim for r in found), 45, .5)
state = next(n['state'] for n in c.get('/admin/nodes') if n['id'] == victim)
verdict(not relieved, f'after {time.monotonic() - began:.0f} s {victim} is {state}, and {"has lost" if relieved else "still leads"} its region; '
        f'writes waited over 0.5 s {sum(wait > .5 for wait in waits)} times')
