"""One broken link, between a storage node and the log's leader, stops every shuffled write for as long as it lasts.

Promised: partitions are tolerated, no one machine stops the others (P8), and one node's partition pauses writes for at most 10 s.
Happens: s1 still reaches two of the three log nodes, and s2 reaches all. Neither s1's regions nor the topic's lead move.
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


c = Cuttable(n=(3, 2, 1, 1))
batch = lambda: ''.join(f'm,k={k} v=1 {ms()}\n' for k in range(50))
assert c.write(batch())[0] == 204
time.sleep(8)
leader = c.get('/admin/topics')[0]['leader']
node = c.regions()[0]['leader']
if not CONTROL:
    c.cut(node, leader)
began, writes = time.monotonic(), []
while time.monotonic() - began < (15 if CONTROL else 60):
    writes.append(bg(lambda: (*c.write(batch()), time.monotonic() - began)))
    time.sleep(.5)
seen = f'nodes {[(n["id"], n["state"]) for n in c.get("/admin/nodes") or []]}, problems {c.get("/admin/problems")}'
last = [w.result for w in writes if w.result]
late = [r for r in last if r[0] == 204 and r[2] > (5 if CONTROL else 30)]
verdict(not late, f'{node} cut from {leader}: {sum(r[0] == 204 for r in last)} of {len(writes)} writes got 204; the last answer: {last[-1][:2]}; {seen}')
