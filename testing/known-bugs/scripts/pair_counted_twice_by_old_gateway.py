"""Each scrape of an HA pair shows once (docs/writing.md, HA pairs), and a rolling upgrade changes no answer.

One gateway is upgraded, and one still runs 0.5.0. Each replica writes through one of them. The old one does not say whose
samples it stores, so that stretch counts twice for good, and 3 s of skew fakes counter resets in it.
--control: both gateways are upgraded, and the upgrade is not finalized. SKERRY_LAST_BIN is 0.5.0's launcher.
"""
import os
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 2), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'])
for id in ['l1', 'l2', 'l3', 's1', 'c1', 'g1'] + ['g2'] * CONTROL:
    c.terminate(id)
    c.bin_of[id] = BIN
    c.up()
t0 = ms() + 15_000
for n in range(8):
    for replica, gateway, taken, stamped in ('a', 'g1', 0, 0), ('b', 'g2', 2, -1):
        line = f'meter,job=j,instance=i,replica={replica} total={1_000_000 + 15 * n + taken} {t0 + (15 * n + stamped) * 1000}'
        assert until(lambda: c.write(line, gateway)[0] == 204, 30)
count, rate = [float(c.query(f'{f}(meter_total[2m])', time=t0 / 1000 + 110)[1]['data']['result'][0]['value'][1]) for f in ('count_over_time', 'rate')]
assert count >= 8, count
verdict(count > 9 or rate > 2, f'8 scrapes count as {count:.0f}, and a counter that rises by 1 a second has a rate of {rate:.2f}')
