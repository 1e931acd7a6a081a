"""A healthy HA pair that polls every 15 minutes has both replicas stored, for ever, so sums over time are double.

Promised (docs/writing.md, HA pairs): "One is stored at a time, without the label, so queries need no change." Both are stored only at
a takeover ("up to two samples"), after every gateway has restarted, while a gateway is silent, or with too many targets.

Here both replicas poll one meter every 15 minutes, 7 minutes apart, and nothing fails. Each sample is over 2 minutes ahead of the
other replica's last, so each counts as a takeover. That happens whenever the replicas are at least 2 minutes apart both ways round.

--control: the replicas poll 1 minute apart.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

STEP, POLLS = 900_000, 96
APART = 60_000 if CONTROL else 420_000
c = Cluster(init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = (ms() - 2 * POLLS * STEP) // STEP * STEP

for n in range(POLLS):
    for replica, offset in ('a', 1000), ('b', 1000 + APART):
        status, text = c.write(f'meter,cluster=east,job=meters,instance=m1,replica={replica} interval_kwh=1 {t0 + n * STEP + offset}')
        assert status == 204, (status, text)
time.sleep(2)

status, answer = c.query('sum_over_time(meter_interval_kwh[1d])', time=(t0 + POLLS * STEP) / 1000)
assert status == 200 and len(answer['data']['result']) == 1, answer
total = float(answer['data']['result'][0]['value'][1])
verdict(total > POLLS + 4, f'a day of {POLLS} readings of 1 kWh sums to {total:.0f}')
