"""After a pause, a gateway long refuses a token that has never passed its limit on points.

Promised (I1, I2): a limit holds for all gateways together, and a write gets 503 when it is past the rate.
A token may write 10,000 points a second, and sends a steady 9,000 through g1. g2 is paused for 15 s.
From 5 s after it wakes, g2 is sent two points a second. The control has no pause.
"""
import time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 1, 1, 2), regions=1)
assert c.post('/admin/limits?name=anonymous&points_per_second=10000')[0] == 200
for g in 'g1', 'g2':
    assert until(lambda: c.write(f'probe v=1 {ms()}', g)[0] == 204)
fields = ','.join(f'f{k}=1' for k in range(900))
steady = []


def send():
    while True:  # never catches up, so the rate stays under 9,000
        bg(lambda: steady.append(c.write(f'm {fields} {ms()}')[0]))
        time.sleep(.1)


bg(send)
time.sleep(8)
if not CONTROL:
    c.pause('g2')
time.sleep(15)
c.resume('g2')
time.sleep(5)
probes = []
for _ in range(40):
    probes.append(c.write(f'probe v=1 {ms()}', 'g2'))
    time.sleep(.5)
refused = [text for status, text in probes if status != 204]
verdict(len(refused) > 4, f'from 5 to 25 s after the pause, g2 (ready: {c.ready("g2")}) refused {len(refused)} of {len(probes)} writes, '
        f'and g1 {len(steady) - steady.count(204)} of {len(steady)} in all. {"".join(refused[-1:])[:130]}')
