"""A change of replica must not fake a counter's reset, in an export or a subquery either.

A pair scrapes every second, and b's clock is 5 s ahead. a misses one scrape. b's sample fills the gap, with a value from
5 s earlier. `rate` of the series passes over it, but a read that does not say that it wants a counter shows the fall.
--control: b's clock is 0.4 s ahead.
"""
from lib import CONTROL, Cluster, ms, verdict

SKEW = 400 if CONTROL else 5000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 3_600_000
assert c.write('\n'.join(f'meter,replica={r} total={1_000_000 + n} {t0 + 1000 * n + SKEW * (r == "b")}'
                         for n in range(60) for r in 'ab' if (r, n) != ('a', 30)))[0] == 204
rate = float(c.query('rate(meter_total[50s:1s])', time=t0 / 1000 + 55)[1]['data']['result'][0]['value'][1])
values = list(c.export('meter_total')[1]['__name__=meter_total'].values())
verdict(rate > 2 or values != sorted(values), f'a subquery\'s rate is {rate:.2f} for 1, and the export {"never " * (values == sorted(values))}falls')
