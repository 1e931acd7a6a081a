"""Each scrape of an HA pair shows once.

Both replicas have scraped 10 times, every 15 s, and b scrapes 9 s after a. Until a's next arrives, 11 show.
--control: b scrapes 6 s after a.
"""
from lib import CONTROL, Cluster, ms, verdict

LATER = 6000 if CONTROL else 9000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 3_600_000
assert c.write('\n'.join(f'meter,replica={r} kw=1 {t0 + 15_000 * n + LATER * (r == "b")}' for n in range(10) for r in 'ab'))[0] == 204
count = float(c.query('count_over_time(meter_kw[2h])')[1]['data']['result'][0]['value'][1])
verdict(count != 10, f'10 scrapes count as {count:.0f}')
