"""Each scrape of an HA pair shows once, however seldom it polls.

Both replicas poll once a week, two days apart. A twin is looked for only within 38 hours, so 8 polls add up to 16.
--control: they poll ten minutes apart.
"""
from lib import CONTROL, Cluster, ms, verdict

DAY = 86_400_000
APART = 600_000 if CONTROL else 2 * DAY
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 56 * DAY
assert c.write('\n'.join(f'meter,replica={r} kwh=1 {t0 + 7 * DAY * n + APART * (r == "b")}' for n in range(8) for r in 'ab'))[0] == 204
total = float(c.query('sum_over_time(meter_kwh[60d])')[1]['data']['result'][0]['value'][1])
verdict(total != 8, f'8 polls add up to {total:.0f}')
