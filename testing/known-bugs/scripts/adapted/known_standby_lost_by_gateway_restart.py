"""A graceful restart of one of two gateways throws away an HA standby's acknowledged sample, of which there is no other copy.

Promised: an acknowledged write is durable (P1), for one copy of a pair's sample. Restarting any process costs only time (P6).
Happens: replica a dies after its scrape at 17 s. Replica b's at 31 s gets 204 and is kept only in the memory of g1, which gets SIGTERM.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 2), init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 60_000


def scrape(replica, second, g='g1'):
    status, text = c.write(f'm,cluster=east,job=j,instance=i,replica={replica} v={second} {t0 + 1000 * second}', g)
    assert status == 204, (status, text)


def stored():
    return sorted((t - t0) // 1000 for points in c.export('m_v')[1].values() for t in points)


for replica, second in ('a', 2), ('b', 1), ('a', 17), ('b', 16), ('b', 31):
    scrape(replica, second)
if not CONTROL:
    c.terminate('g1')
    c.up()
time.sleep(2)
scrape('b', 46)
scrape('b', 61)
until(lambda: 31 in stored(), 15)
verdict(31 not in stored(), f'a sent seconds 2 and 17, b 1, 16, 31, 46 and 61, all with 204; stored: {stored()}')
