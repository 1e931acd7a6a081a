"""An HA standby's samples get 204 and are dropped though the stored replica has nothing for that time. No Skerry process fails.

Promised: an acknowledged write is durable (P1), for one copy of a pair's sample.
Happens: replica a is down for 105 s and misses six scrapes. Replica b has them, but its queue is behind, so they arrive after a is back.
None is stored. The control lets b's samples arrive on time.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 200_000


def scrape(replica, second, g='g1'):
    status, text = c.write(f'm,cluster=east,job=j,instance=i,replica={replica} v={second} {t0 + 1000 * second}', g)
    assert status == 204, (status, text)


def stored():
    return sorted((t - t0) // 1000 for points in c.export('m_v')[1].values() for t in points)


hole = list(range(31, 120, 15))
for replica, second in ('a', 0), ('b', 1), ('a', 15), ('b', 16):
    scrape(replica, second)
back, backlog = [('a', 120), ('a', 135)], [('b', second) for second in hole + [121, 136]]
for replica, second in backlog + back if CONTROL else back + backlog:
    scrape(replica, second)
    time.sleep(.2)
missing = lambda: [second for second in hole if second not in stored()]
until(lambda: not missing(), 15)
verdict(bool(missing()), f'only b scraped at seconds {hole}, and got 204 for each; stored: {stored()}')
