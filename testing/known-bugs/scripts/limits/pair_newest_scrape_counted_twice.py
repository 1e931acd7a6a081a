"""Timestamps alone join a pair, so its newest scrape can show twice. That is one sample, it ends with the next scrape, and each copy is whole.

Both replicas have scraped 10 times, every 15 s, and b scrapes 9 s after a. --control: b scrapes 6 s after a, and none is added.
"""
from lib import CONTROL, Cluster, ms, verdict

LATER = 6000 if CONTROL else 9000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 3_600_000
assert c.write('\n'.join(f'meter,replica={r} kw=1 {t0 + 15_000 * n + LATER * (r == "b")}' for n in range(10) for r in 'ab'))[0] == 204
count = lambda selector='': float(c.query(f'count_over_time(meter_kw{selector}[2h])')[1]['data']['result'][0]['value'][1])
joined, copies = count(), [count(f'{{replica="{r}"}}') for r in 'ab']
assert c.write(f'meter,replica=a kw=1 {t0 + 150_000}')[0] == 204
verdict(joined not in ([10] if CONTROL else [10, 11]) or copies != [10, 10] or count() != 11,
        f'10 scrapes count as {joined:.0f}, and by replica as {copies}; 11 count as {count():.0f}')
