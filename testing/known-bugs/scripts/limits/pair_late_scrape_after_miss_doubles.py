"""Timestamps alone join a pair, so a change of replica can add a scrape. That is one sample, and each copy is whole.

A pair scrapes every 15 s, b 2 s after a. a misses one scrape, and takes the next 10 s late. --control: a misses none, and none is added.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 3_600_000
lines = [f'meter,replica=a kw=1 {t0 + 15_000 * n + 10_000 * (n == 20)}' for n in range(40) if CONTROL or n != 19]
lines += [f'meter,replica=b kw=1 {t0 + 15_000 * n + 2000}' for n in range(40)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
count = lambda selector='': float(c.query(f'count_over_time(meter_kw{selector}[2h])')[1]['data']['result'][0]['value'][1])
joined, copies = count(), [count(f'{{replica="{r}"}}') for r in 'ab']
verdict(joined not in ([40] if CONTROL else [40, 41]) or copies != [40 if CONTROL else 39, 40],
        f'40 scrapes count as {joined:.0f}, and by replica as {copies}')
