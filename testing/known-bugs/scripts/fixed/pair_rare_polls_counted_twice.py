"""An acknowledged reading shows exactly once (B6), and a pair reads as one series (H8).

Both replicas poll a meter once a day, b 40 minutes after a. A replica label without an interval must be refused by every way in, since
30 polls of 1 kWh would add up to 60. With the interval they add up to 30.
--control: they poll ten minutes apart.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

DAY = 86_400_000
APART = 60_000 * (10 if CONTROL else 40)
c = Cluster(n=(3, 1, 1, 1), regions=1)
answers = [c.run('init', '--store', DATA + '/other', '--log-nodes', 'l1,l2,l3', '--replica-label', 'replica'),
           c.run('replica-label', 'replica', '--url', c.url()), c.post('/admin/replica-label?name=replica')]
if any(status in (0, 200) or 'interval' not in text for status, text in answers) or c.get('/admin/replica-label')['replica_label']:
    verdict(True, f'a label without an interval got {answers}')
assert c.run('replica-label', 'replica', '--interval', '1d', '--url', c.url())[0] == 0
t0 = ms() - 30 * DAY
lines = '\n'.join(f'meter,replica={r} kwh=1 {t0 + DAY * n + APART * (r == "b")}' for n in range(30) for r in 'ab')
assert until(lambda: c.write(lines)[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
status, answer = c.query('sum_over_time(meter_kwh[40d])')
assert status == 200, answer
totals = [float(series['value'][1]) for series in answer['data']['result']]
verdict(totals != [30], f'30 daily polls of 1 add up to {totals}')
