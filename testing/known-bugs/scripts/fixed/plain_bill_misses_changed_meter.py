"""The first recipe of docs/billing.md bills too little, with no error, for a register that wraps around and for a meter that changes site.

Each used 310 kWh in January. A bill must be right, refused or withheld as NaN. In the control the register does not wrap, and the meter stays.
"""
from lib import CONTROL, Cluster, verdict

DAY = 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=2, init=['--partition-by', 'site'])
start = 1_767_222_000_000  # 2026-01-01T00:00:00+01:00
lines = [f'meter,meter=wrapped,site=s1 kwh={((1000 if CONTROL else 99_900) + 10 * d) % 100_000} {start + d * DAY}' for d in range(32)]
lines += [f'meter,meter=moved,site={"s1" if d <= 10 or CONTROL else "s2"} kwh={1000 + 10 * d} {start + d * DAY}' for d in range(32) if not 10 < d < 14]
assert c.write('\n'.join(lines))[0] == 204
end = '2026-02-01T00:00:00+01:00'
status, answer = c.query('sum by (meter) (consumption(meter_kwh[step()]))', start=end, end=end, step='1mo', timezone='Europe/Berlin')
assert status in (200, 422), answer
bills = {row['metric']['meter']: row['values'][0][1] for row in answer['data']['result']} if status == 200 else answer
right = '310' if CONTROL else 'NaN'
verdict(bills != dict(wrapped=right, moved=right), f'each meter used 310 kWh, and the bills are {bills}')
