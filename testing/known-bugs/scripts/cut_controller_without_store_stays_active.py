"""An active controller that is cut from both its only standby and the object store stays active, and deletes fail for as long.

Promised (P6, P8; docs/controller.md: Failover): if the store fails the active controller and not a standby, that standby takes over.
Happens: the active one cannot ask the standby to probe the store, and the standby holds back since all nodes hear the active one.
The control leaves the link between the two whole. Needs nft and MinIO.
"""
import subprocess, time
from lib import CONTROL, Cluster, StoreProxy, ms, until, verdict


class Cuttable(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections. Each controller has its own way to the store."""

    def command(self, id):
        words = ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]
        return [f'http://127.0.0.1:{ways[id].port}' if id in ways and word == self.s3[1] else word for word in words]

    def cut(self, a, b):
        rules = ''.join(f'meta skgid {self.http(x)} tcp dport {self.http(y) + 1} drop; ' for x, y in ((a, b), (b, a)))
        subprocess.run(['nft', 'table inet cut { chain out { type filter hook output priority 0; ' + rules + '}; }'], check=True)


def controller(state):
    return next((node['id'] for node in c.get('/admin/nodes') or [] if node['role'] == 'controller' and node['state'] == state), None)


c = Cuttable(n=(3, 1, 2, 1), s3=True, start=False)
ways = {id: StoreProxy(c.port + 93 + n, c.port + 90) for n, id in enumerate(('c1', 'c2'))}
c.up()
assert until(lambda: controller('standby'))
assert c.write(f'm v=1 {ms()}')[0] == 204
if not CONTROL:
    first = controller('up')
    c.cut('c1', 'c2')
    assert until(lambda: controller('up') not in (None, first))
    assert until(lambda: c.delete('other')[0] == 204)
active = until(lambda: controller('up'))
ways[active].rule = lambda method, path: 503
began, answers = time.monotonic(), []
if until(lambda: answers.append(c.delete('m_v', timeout=20)) or answers[-1][0] == 204, 60, 1):
    verdict(False, f'a delete is taken after {time.monotonic() - began:.0f} s, and {controller("up")} has taken over from {active}')
verdict(True, f'{controller("up")} is still active after 60 s, all {len(answers)} deletes failed, the last with {answers[-1]}; the problems are {c.get("/admin/problems")}')
