"""Both replicas of an HA pair get 204 for a series' sample, and neither copy is stored, because a gateway's clock is behind.

Promised: P1 holds for one copy of a pair's sample, clocks may jump either way, and no one node's clock destroys data (P7).
Happens: the gateway leaves b's sample out and restarts. It takes its own clock as the limit of what it may have left out.
Then b's other shard arrives first, b is elected, and a's copy is left out too.
The senders' clocks are two minutes ahead of the gateway's here. In the control they are not.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 32_000 + (0 if CONTROL else 120_000)


def send(replica, names, second):
    status, text = c.write(''.join(f'{name},cluster=east,job=j,instance=i,replica={replica} v=1 {t0 + 1000 * second}\n' for name in names))
    assert status == 204, (status, text)


def stored(name):
    return sorted((t - t0) // 1000 for points in c.export(name + '_v')[1].values() for t in points)


for second in 1, 16:
    send('a', 'xy', second + 1)
    send('b', 'xy', second)
send('b', 'x', 31)  # b's first shard
time.sleep(2)
c.terminate('g1')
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
