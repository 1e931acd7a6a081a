"""A takeover in an HA pair can store a counter going backwards, so `rate` is thousands of times too large.

Promised (docs/writing.md, HA pairs): one replica is stored at a time, "so queries need no change". Where both are stored, only
`count_over_time` and `sum_over_time` are said to suffer.

Here a counter rises by 1 a second, and neither replica ever sees it fall. The standby's clock is 3 s behind (an exporter that is slow
to answer does the same, since a sample has the time at which its scrape began). At the takeover the gateway writes the standby's kept
sample from just *before* the dead replica's last one. It has the larger value, and PromQL takes the fall for a restart from zero.

--control: the standby's clock is right.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

STEP, SKEW = 15_000, 0 if CONTROL else 3000
c = Cluster(init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = (ms() - 3_600_000) // STEP * STEP


def scrape(replica, n):
    elapsed = n * STEP + (0 if replica == 'a' else 2000)
    at = t0 + elapsed - (0 if replica == 'a' else SKEW)
    assert c.write(f'meter,cluster=east,job=meters,instance=m1,replica={replica} total={1_000_000 + elapsed // 1000} {at}')[0] == 204


for n in range(14):
    if n < 10:  # then a dies
        scrape('a', n)
    if n > 0:
        scrape('b', n)
    time.sleep(.8)
time.sleep(2)

status, answer = c.query('rate(meter_total[3m])', time=t0 / 1000 + 200)
rate = float(answer['data']['result'][0]['value'][1])
verdict(rate > 2, f'the rate of a counter that rises by 1 a second is {rate:.2f}')
