"""The manual's billing query leaves out the energy between a meter's last reading at one site and its first at the next.

A label's change begins a new series, so this uses the recipe that docs/billing.md has for such meters. In the control the meter keeps its site.
"""
from lib import CONTROL, Cluster, verdict

DAY = 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=2, init=['--partition-by', 'site'])
start = 1_767_222_000_000  # 2026-01-01T00:00:00+01:00
site = lambda day: 's1' if day <= 10 or CONTROL else 's2'
assert c.write('\n'.join(f'meter,meter=m1,site={site(d)} kwh={1000 + 10 * d} {start + d * DAY}' for d in range(32) if not 10 < d < 14))[0] == 204
end = '2026-02-01T00:00:00+01:00'
reading = lambda which, pick, window: f'sum by (meter) ({which}_over_time(meter_kwh{window}) and {pick} by (meter) (1, ts_of_{which}_over_time(meter_kwh{window})))'
recipe = f"{reading('last', 'topk', '[step()]')} - ({reading('last', 'topk', '[100y] offset step()')} or {reading('first', 'bottomk', '[step()]')})"
answer = c.query(recipe, start=end, end=end, step='1mo', timezone='Europe/Berlin')[1]
bill = answer['data']['result'][0]['values'][0][1]
verdict(bill != '310', f'the register rose by 310 kWh, and the bill is {bill} kWh, with the warnings {answer.get("warnings", [])}')
