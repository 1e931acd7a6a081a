"""A change of replica must not fake a counter's reset. docs/writing.md promises it only up to two intervals of skew.

A pair scrapes every second, and b's clock is 5 s ahead. a misses one scrape, and nobody dies. b's sample fills the gap,
with a value from 5 s earlier, so `rate` takes it for a reset.
--control: b's clock is 1 s ahead.
"""
from lib import CONTROL, Cluster, ms, verdict

SKEW = 1000 if CONTROL else 5000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 3_600_000
assert c.write('\n'.join(f'meter,replica={r} total={1_000_000 + n} {t0 + 1000 * n + SKEW * (r == "b")}'
                         for n in range(60) for r in 'ab' if (r, n) != ('a', 30)))[0] == 204
rate = float(c.query('rate(meter_total[50s])', time=t0 / 1000 + 55)[1]['data']['result'][0]['value'][1])
verdict(rate > 2, f'the rate of a counter that rises by 1 a second is {rate:.2f}')
