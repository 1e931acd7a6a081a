"""An acknowledged reading shows exactly once (B6), and a pair reads as one series (H8).

A pair polls every 15 s, b 2 s after a. One of a's 40 polls stalls for 10 s, and none is missing. That poll counts twice for good,
long after later ones have arrived. The README admits this only for the newest scrape, "until the next".
--control: it stalls for 5 s.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0, stall = ms() - 900_000, 5000 if CONTROL else 10_000
lines = [f'meter,replica=a kwh=1 {t0 + 15_000 * n + stall * (n == 20)}' for n in range(40)]
lines += [f'meter,replica=b kwh=1 {t0 + 15_000 * n + 2000}' for n in range(40)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
total = float(c.query('sum_over_time(meter_kwh[1h])')[1]['data']['result'][0]['value'][1])
[shown] = c.export('meter_kwh')[1].values()
verdict(total != 40, f'40 polls of 1 add up to {total:.0f}; around the stall these seconds show: {[(t - t0) // 1000 for t in shown if 280_000 < t - t0 < 335_000]}')
