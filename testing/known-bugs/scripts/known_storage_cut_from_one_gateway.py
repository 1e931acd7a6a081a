"""One broken link, between a storage node and one of two gateways, stops that gateway's writes and reads for as long as it lasts.

Promised: partitions are tolerated, no one machine stops the others (P8), and one node's partition pauses writes for at most 10 s.
Happens: s2 could lead every region, but nothing moves. The gateway goes on answering 200 on /ready, so a load balancer keeps using it.
The script also holds if the gateway calls itself unready.
"""
import subprocess, time
from lib import CONTROL, Cluster, bg, ms, verdict


class Cuttable(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections."""

    def command(self, id):
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]

    def cut(self, a, b):
        rules = ''.join(f'meta skgid {self.http(x)} tcp dport {self.http(y) + 1} drop; ' for x, y in ((a, b), (b, a)))
        subprocess.run(['nft', 'table inet cut { chain out { type filter hook output priority 0; ' + rules + '}; }'], check=True)


c = Cuttable(n=(3, 2, 1, 2))
batch = lambda: ''.join(f'm,k={k} v=1 {ms()}\n' for k in range(50))
assert c.write(batch(), 'g1')[0] == c.write(batch(), 'g2')[0] == 204
time.sleep(5)
node = c.regions()[0]['leader']
if not CONTROL:
    c.cut(node, 'g2')
began, writes = time.monotonic(), []
while time.monotonic() - began < (15 if CONTROL else 60):
    writes.append(bg(lambda: (*c.write(batch(), 'g2'), time.monotonic() - began)))
    assert c.write(batch(), 'g1')[0] in (204, 503, 504)
    time.sleep(.5)
last = [w.result for w in writes if w.result]
late = [r for r in last if r[0] == 204 and r[2] > (5 if CONTROL else 30)]
ready = c.ready('g2')
verdict(not late and ready, f'{node} cut from g2: {sum(r[0] == 204 for r in last)} of {len(writes)} writes got 204; the last answer: {last[-1][:2]}; '
        f'g2 ready: {ready}; problems: {c.get("/admin/problems", "g2")}; a read: {str(c.query("count(m_v)", "g2"))[:150]}')
