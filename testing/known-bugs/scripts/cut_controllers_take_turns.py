"""Two controllers that are cut only from each other take turns as the active one for as long as the cut lasts.

Promised (P6, P8; docs/promises.md): when one link is cut, requests that need it wait for about 5 s, and then the cluster settles.
Happens: each standby takes the other's silence for death, though all other nodes hear both. The control leaves the link whole. Needs nft.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict
import collections


class Cuttable(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections."""

    def command(self, id):
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]

    def cut(self, a, b):
        rules = ''.join(f'meta skgid {self.http(x)} tcp dport {self.http(y) + 1} drop; ' for x, y in ((a, b), (b, a)))
        subprocess.run(['nft', 'table inet cut { chain out { type filter hook output priority 0; ' + rules + '}; }'], check=True)


def controller(state):
    return next((node['id'] for node in c.get('/admin/nodes') or [] if node['role'] == 'controller' and node['state'] == state), None)


c = Cuttable(n=(3, 1, 2, 1))
assert until(lambda: controller('standby'))
active, turns, writes = controller('up'), [], collections.Counter()
if not CONTROL:
    c.cut('c1', 'c2')
began = time.monotonic()
while time.monotonic() - began < 45 and len(turns) < 4:
    if (now := controller('up')) not in (None, active):
        active = now
        turns.append((now, round(time.monotonic() - began, 1)))
    writes[c.write(f'm v=1 {ms()}')[0]] += 1
    time.sleep(.1)
verdict(len(turns) >= 4, f'the active controller changed {len(turns)} times: {turns}; writes got {dict(writes)}; the problems are {c.get("/admin/problems")}')
