"""No one machine stops the others, and partitions cost time only (docs/promises.md: P6, P8).

Only storage nodes are checked for their link to the object store. An active controller that alone has lost it, as with revoked credentials,
keeps its place beside a healthy standby. Deletes and changes of settings then fail, and a gateway that restarts gets no identity, so it takes
no write. No problem is listed. It lasts until an operator finds and stops that controller.
The control breaks the standby's link instead.
"""
from lib import CONTROL, Cluster, StoreProxy, ms, until, verdict

c = Cluster(n=(3, 1, 2, 1), s3=True, start=False)
links = {id: StoreProxy(c.port + 93 + i, c.port + 90) for i, id in enumerate(('c1', 'c2'))}
c.opts.update({id: f'--s3-endpoint http://127.0.0.1:{link.port}' for id, link in links.items()})
c.up()


def controller(state):
    return next((node['id'] for node in c.get('/admin/nodes') or [] if node['role'] == 'controller' and node['state'] == state), None)


assert c.write(f'meter,id=1 kwh=1 {ms()}')[0] == 204
victim = until(lambda: controller('standby' if CONTROL else 'up'))
assert until(lambda: controller('standby'))
links[victim].rule = lambda method, path: 403
c.terminate('g1')
c.start('g1')
stored = until(lambda: c.write(f'meter,id=1 kwh=2 {ms()}')[0] == 204, 75, 1)
verdict(not stored, f'with the store refusing {victim} alone, a restarted gateway {"takes writes" if stored else "took no write in 75 s"}: '
                    f'a write gets {c.write(f"meter,id=1 kwh=3 {ms()}")[0]} and a delete {c.delete("other")[0]}. The active controller is {controller("up")}, '
                    f'the standby {controller("standby")}, and the problems are {c.get("/admin/problems")}')
