"""W4 (P8), M9: no one slow machine stops the others. A storage node that loses 10% of its packets is set aside within 10 s.

One of four storage nodes loses a fifth of its packets to the log nodes only. Every shuffled write waits for it, and it keeps its regions.
--control loses as many on its links to the gateway too.
"""
import subprocess, time
from lib import CONTROL, Cluster, bg, ms, until, verdict
import statistics


class Marked(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections."""

    def command(self, id):
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]


c = Marked(n=(3, 4, 1, 1), regions=8, opts=dict(c='--balance off --failure-timeout 10s'))
waits = []


def write():
    while True:
        began = time.monotonic()
        c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(100)))
        waits.append(time.monotonic() - began)
        time.sleep(.05)


node = lambda: next(n for n in c.get('/admin/nodes') if n['id'] == 's1')
for _ in range(4):
    bg(write)
time.sleep(5)
assert until(lambda: node()['state'] == 'up' and node()['leads'] or c.post('/admin/regions/0/move?to=s1') and False)
calm, logs = statistics.mean(waits[-40:]), ','.join(str(c.http(id) + 1) for id in ('l1', 'l2', 'l3'))
rules = f'meta skgid {c.http("s1")} tcp dport {{ {logs} }} numgen random mod 5 0 meta mark set 1; '
rules += f'tcp sport {c.http("s1") + 1} numgen random mod 5 0 meta mark set 1; ' * CONTROL
subprocess.run(['nft', 'table inet loss { chain out { type filter hook output priority 0; ' + rules + '}; '
                'chain in { type filter hook input priority 0; meta mark 1 drop; }; }'], check=True)
waits.clear()
aside = until(lambda: node()['leads'] == 0, 25, .5)
verdict(not aside, f's1 is {node()["state"]} and leads {node()["leads"]} regions; the mean wait of writes went from {calm:.3f} to {statistics.mean(waits):.3f} s')
