"""Each scrape of an HA pair shows once (H8).

A pair scrapes every 15 s, b 2 s after a. a misses one scrape, and takes the next 10 s late. b's sample of that one shows too.
--control: a misses none.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 3_600_000
lines = [f'meter,replica=a kw=1 {t0 + 15_000 * n + 10_000 * (n == 20)}' for n in range(40) if CONTROL or n != 19]
lines += [f'meter,replica=b kw=1 {t0 + 15_000 * n + 2000}' for n in range(40)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
count = float(c.query('count_over_time(meter_kw[2h])')[1]['data']['result'][0]['value'][1])
verdict(count != 40, f'40 scrapes count as {count:.0f}')
