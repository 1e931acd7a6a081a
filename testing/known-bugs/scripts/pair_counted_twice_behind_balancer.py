"""Each scrape of an HA pair shows once (docs/writing.md, HA pairs), and a rolling upgrade changes no answer.

One gateway is upgraded, and one still runs 0.5.0. A load balancer deals each replica's requests to the two in turn. The old one does not say
whose samples it stores, so that stretch counts too often for good, and 3 s of skew fakes counter resets in it.
--half: each replica keeps to one gateway, and they scrape 7 s apart. --uneven: likewise, but 3 s apart, and each scrape is up to 2 s late.
--control: both gateways are upgraded first. SKERRY_LAST_BIN is 0.5.0's launcher.
"""
import random
import os, sys
from lib import BIN, CONTROL, Cluster, ms, until, verdict

HALF, UNEVEN = '--half' in sys.argv, '--uneven' in sys.argv
c = Cluster(n=(3, 1, 1, 2), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'], start=False)
c.bin_of = {id: BIN for id in c.ids if id != 'g2' or CONTROL}
c.up()
t0 = ms() + 15_000
late = random.Random(1).randrange
for n in range(20):
    for index, (replica, taken, stamped) in enumerate([('a', 0, 0), ('b', 7, 7) if HALF else ('b', 3, 3) if UNEVEN else ('b', 2, -1)]):
        gateway = ('g1', 'g2')[index if HALF or UNEVEN else (n + index) % 2]
        line = f'meter,job=j,instance=i,replica={replica} total={1_000_000 + 15 * n + taken} {t0 + (15 * n + stamped) * 1000 + UNEVEN * late(2000)}'
        assert until(lambda: c.write(line, gateway)[0] == 204, 30)
c.terminate('g2')
c.bin_of['g2'] = BIN
c.up()
assert until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
count, rate = [float(c.query(f'{f}(meter_total[5m])', time=t0 / 1000 + 296)[1]['data']['result'][0]['value'][1]) for f in ('count_over_time', 'rate')]
assert count >= 19, count
verdict(count > 21 or rate > 2, f'20 scrapes count as {count:.0f}, and a counter that rises by 1 a second has a rate of {rate:.2f}')
