"""An acknowledged reading shows exactly once (B6), and a pair reads as one series (H8).

Both replicas poll a meter once a day, b 40 minutes after a, with default settings. 30 polls of 1 kWh add up to 60,
and neither the answer nor `status` warns. The script also holds if one of them does.
--control: they poll ten minutes apart.
"""
from lib import CONTROL, Cluster, ms, until, verdict

DAY = 86_400_000
APART = 60_000 * (10 if CONTROL else 40)
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = ms() - 30 * DAY
lines = '\n'.join(f'meter,replica={r} kwh=1 {t0 + DAY * n + APART * (r == "b")}' for n in range(30) for r in 'ab')
assert until(lambda: c.write(lines)[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
status, answer = c.query('sum_over_time(meter_kwh[40d])')
assert status == 200, answer
total = float(answer['data']['result'][0]['value'][1])
told = answer.get('warnings') or [p for p in c.get('/admin/problems') if 'interval' in str(p)]
verdict(total != 30 and not told, f'30 daily polls of 1 add up to {total:.0f}; warnings and problems: {told}')
