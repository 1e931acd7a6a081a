"""While two gateways are cut from each other, both replicas of an HA pair are stored, and sums over time are double for good.

Promised: one replica is stored at a time, an acknowledged write shows exactly once, and cutting off a process costs time, never a right answer (P6).
Happens: each gateway stores its replica's samples in the one series.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict


class Cuttable(Cluster):
    """Each node runs in a group of its own, by which the packet filter knows its connections."""

    def command(self, id):
        return ['setpriv', f'--regid={self.http(id)}', '--clear-groups', *super().command(id)]

    def cut(self, a, b):
        rules = ''.join(f'meta skgid {self.http(x)} tcp dport {self.http(y) + 1} drop; ' for x, y in ((a, b), (b, a)))
        subprocess.run(['nft', 'table inet cut { chain out { type filter hook output priority 0; ' + rules + '}; }'], check=True)


c = Cuttable(n=(3, 1, 1, 2), init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 600_000


def scrape(second):
    for replica, g, offset in ('a', 'g1', 0), ('b', 'g2', 1):
        line = f'm,cluster=east,job=j,instance=i,replica={replica} v=1 {t0 + 1000 * (second + offset)}'
        until(lambda: c.write(line, g)[0] == 204, 20)


scrape(0)
if not CONTROL:
    c.cut('g1', 'g2')
for second in range(15, 300, 15):
    scrape(second)
    time.sleep(.5)
subprocess.run(['nft', 'flush ruleset'], check=True)
time.sleep(8)
total = float(c.query('sum_over_time(m_v[1h])')[1]['data']['result'][0]['value'][1])
verdict(total > 22, f'20 scrapes of the value 1 by each replica; after the cut has healed, sum_over_time gives {total}')
