"""Where replicas' clocks differ by up to two intervals, samples that would make a counter fall are passed over (docs/writing.md, HA pairs).

A pair scrapes every 15 s, and b's clock is 12 s behind. A counter that seldom rises does so once, between a's first scrape and b's, 2 s later.
b's first sample is stamped before a's, and has the higher value. It is passed over only if b's own samples rise there, and they are level.
--control: b's clock is right.
"""
from lib import CONTROL, Cluster, ms, verdict

SKEW = 0 if CONTROL else 12_000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 3_600_000
for n in range(12):
    for replica, taken, skew in ('a', 15_000 * n, 0), ('b', 15_000 * n + 2000, SKEW):
        assert c.write(f'errors,job=j,instance=i,replica={replica} total={1_000_000 + (taken > 1000)} {t0 + taken - skew}')[0] == 204
increase = float(c.query('increase(errors_total[5m])', time=t0 / 1000 + 170)[1]['data']['result'][0]['value'][1])
verdict(increase > 2, f'a counter that rose by 1 has an increase of {increase:.0f}')
