"""After the stored replica of an HA pair dies, the survivor's samples that carry an older timestamp get 204 and are dropped.

Promised (docs/writing.md, HA pairs): with scrapes of 15 s a death leaves a gap of at most 15 s, or 24 s in unsent series, and both
copies of a sample are left out only if every gateway that knew an election stops. P1 holds for one copy of a pair's sample.

Here a target gives one of its series its own timestamp, 10 minutes old, as exporters of cloud metrics and meter head-ends do. `up` has
the time of the scrape. Replica a dies, and b takes over. For the next 10 minutes b's readings fall in the time for which a was elected,
so each gets 204 and is left out, though a never saw it. No gateway, node or link fails.

--control: the readings have the time of the scrape.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

LAG = 0 if CONTROL else 600_000
STEP, BEFORE, AFTER = 15_000, 60, 60
c = Cluster(init=['--replica-label', 'replica', '--replica-interval', '1m'])
t0 = (ms() - 3_600_000) // STEP * STEP


def scrape(replica, n):
    tags = f'cluster=east,job=meters,instance=headend:9100,replica={replica}'
    at = t0 + n * STEP + (0 if replica == 'a' else 7000)
    status, text = c.write(f'scrape,{tags} up=1 {at}\nmeter,{tags},device=m1 kwh={n} {at - LAG}')
    assert status == 204, (status, text)


for n in range(BEFORE):
    scrape('a', n)
    scrape('b', n)
for n in range(BEFORE, BEFORE + AFTER):  # a is dead
    scrape('b', n)
    time.sleep(.1)
time.sleep(3)  # for the kept samples

status, series = c.export('meter_kwh')
assert status == 200 and len(series) == 1, series
points = next(iter(series.values()))
times = sorted(points)
gap = max(later - earlier for earlier, later in zip(times, times[1:])) / 1000
missing = sorted(set(range(BEFORE + AFTER)) - set(points.values()))
verdict(gap > 39, f'the longest gap is {gap:.0f} s; {len(missing)} readings that got 204 are stored from neither replica')
