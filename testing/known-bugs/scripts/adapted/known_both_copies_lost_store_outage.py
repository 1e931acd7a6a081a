"""Both replicas of an HA pair get 204 for a series' samples, and neither copy is stored.

Promised: P1 holds for one copy of a pair's sample, and store outages and restarts are tolerated.
Happens: the store is down while b's samples of one series are left out, so the gateway's note of that is stale. The gateway
restarts once the store is back. Then b's other shard arrives first, b is elected, and a's copies are left out too.
The control has the restart, but no outage.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), s3=True, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 120_000


def send(replica, names, *seconds):
    status, text = c.write(''.join(f'{name},cluster=east,job=j,instance=i,replica={replica} v=1 {t0 + 1000 * s}\n' for name in names for s in seconds))
    assert status == 204, (status, text)


def stored(name):
    return sorted((t - t0) // 1000 for points in c.export(name + '_v')[1].values() for t in points)


send('a', 'xy', 2)
send('b', 'xy', 1)
time.sleep(2)
if not CONTROL:
    c.proxy.rule = lambda method, path: 503
send('a', 'xy', 17)
send('b', 'xy', 16)
send('b', 'x', 31)  # b's first shard
time.sleep(2)
c.kill('g1')
c.proxy.rule = lambda method, path: None
c.up()
time.sleep(2)
send('b', 'y', 31)  # b's second shard
send('a', 'xy', 32)
for second in 46, 61:
    send('b', 'xy', second)
    send('a', 'xy', second + 1)
kept = lambda: {31, 32} & set(stored('x'))
until(kept, 15)
verdict(not kept(), f'b sent x at second 31 and a at 32, both with 204; x has {stored("x")}, y has {stored("y")}')
