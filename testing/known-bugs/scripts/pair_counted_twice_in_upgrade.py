"""Each scrape of an HA pair shows once (docs/writing.md, HA pairs), and a rolling upgrade changes no answer.

Until `upgrade --finalize`, an upgraded gateway only takes the replica label off, so both replicas go into the one series.
That stretch counts twice for good, and 3 s of skew between the replicas fakes counter resets in it. 0.5.0 counted once.
--control: the pair sends only before the upgrade and after it is finalized. SKERRY_LAST_BIN is 0.5.0's launcher.
"""
import os, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'])
t0 = ms() + 15_000


def scrapes(first):
    for n in range(first, first + 8):
        for replica, taken, stamped in ('a', 0, 0), ('b', 2, -1):
            line = f'meter,job=j,instance=i,replica={replica} total={1_000_000 + 15 * n + taken} {t0 + (15 * n + stamped) * 1000}'
            if n or replica == 'a':
                assert until(lambda: c.write(line)[0] == 204, 30)


def answers(first):
    at = t0 / 1000 + 15 * (first + 7) + 5
    return [float(c.query(f'{f}(meter_total[2m])', time=at)[1]['data']['result'][0]['value'][1]) for f in ('count_over_time', 'rate')]


scrapes(0)
assert answers(0)[0] == 8, answers(0)
for id in 'l1', 'l2', 'l3', 's1', 'c1', 'g1':
    c.terminate(id)
    c.bin_of[id] = BIN
    c.up()
if not CONTROL:
    scrapes(8)
assert until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
time.sleep(10)
if CONTROL:
    scrapes(8)
scrapes(16)
assert answers(16)[0] == 8, answers(16)
count, rate = answers(8)
verdict(count > 9 or rate > 2, f'8 scrapes count as {count:.0f}, and a counter that rises by 1 a second has a rate of {rate:.2f}')
