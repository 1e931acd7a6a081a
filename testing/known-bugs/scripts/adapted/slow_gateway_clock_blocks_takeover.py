"""A standby that writes through a gateway whose clock is behind never takes over: its samples get 204 and are dropped.

Promised: clock jumps either way are tolerated, and no one node's clock destroys data (docs/promises.md, P7 and the fault model). A
standby takes over once it is two timestamps and 12 s ahead, or at once if 2 minutes ahead, through any gateways (docs/writing.md).

Here g2's clock is an hour behind. Replica a writes through g1 and b through g2, and a dies. g2 cuts b's timestamps down to its own
time, so b never seems to be ahead. For an hour every sample of b's gets 204 and is left out. The kept copies go after 3 minutes.
No gateway stops. Needs libfaketime.

--control: g2's clock is right.
"""
import glob
import time
from lib import CONTROL, Cluster, ms, until, verdict

STEP, BEFORE, AFTER = 15_000, 4, 20
c = Cluster(n=(3, 2, 1, 2), init=['--replica-label', 'replica', '--replica-interval', '1m'], start=False)
if not CONTROL:
    c.env_of['g2'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME='-1h',
                          FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
c.up()
t0 = ms() - (BEFORE + AFTER + 1) * STEP


def scrape(replica, n):
    at = t0 + n * STEP + (0 if replica == 'a' else 7000)
    line = f'meter,cluster=east,job=meters,instance=m1,replica={replica} kwh={n} {at}'
    assert until(lambda: c.write(line, 'g1' if replica == 'a' else 'g2')[0] == 204, 30), 'a write failed'


for n in range(BEFORE):
    scrape('a', n)
    time.sleep(.3)
    scrape('b', n)
for n in range(BEFORE, BEFORE + AFTER):  # a is dead
    scrape('b', n)
    time.sleep(.2)
time.sleep(5)

status, series = c.export('meter_kwh')
assert status == 200 and len(series) == 1, series
missing = sorted(set(range(BEFORE + AFTER)) - set(next(iter(series.values())).values()))
verdict(len(missing) > 1, f"{len(missing)} of the {AFTER} samples that b sent in the 5 minutes after a's death got 204 and are not stored")
