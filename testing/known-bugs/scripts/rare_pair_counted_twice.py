"""Each scrape of an HA pair shows once. docs/writing.md excepts rare polls that are over 32 minutes apart.

Both replicas poll every 2 hours, b 40 minutes after a. Every poll shows twice, so `sum_over_time` is doubled.
--control: b polls 20 minutes after a.
"""
from lib import CONTROL, Cluster, ms, verdict

OFFSET = (20 if CONTROL else 40) * 60_000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 25 * 3_600_000
assert c.write('\n'.join(f'meter,replica={r} kwh=1 {t0 + 7_200_000 * n + OFFSET * (r == "b")}' for n in range(12) for r in 'ab'))[0] == 204
total = float(c.query('sum_over_time(meter_kwh[2d])')[1]['data']['result'][0]['value'][1])
verdict(total > 13, f'12 polls of 1 kWh add up to {total:.0f}')
