"""With calendar steps, `offset step()` goes back by the length of this month, so "the month before" is no calendar month.

The control uses July and August, which have the same length.
"""
from lib import CONTROL, Cluster, verdict

DAY = 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = 1_767_225_600_000  # 2026-01-01T00:00:00Z
assert c.write('\n'.join(f'meter,site=s1 kwh={10 * d} {start + d * DAY}' for d in range(365)))[0] == 204
first, second = ('2026-08-01T00:00:00Z', '2026-09-01T00:00:00Z') if CONTROL else ('2026-02-01T00:00:00Z', '2026-03-01T00:00:00Z')
ask = lambda offset: c.query(f'increase(meter_kwh[step()] anchored {offset})', start=first, end=second, step='1mo', timezone='UTC')[1]
month, later = ask('')['data']['result'][0]['values'][0][1], ask('offset step()')
before = later['data']['result'][0]['values'][-1][1]
verdict(month != before, f'a month used {month} kWh, and seen from the next month it used {before}')
