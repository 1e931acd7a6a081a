"""A pair counts once as soon as every gateway and storage node runs 0.6.0 (docs/writing.md, "In an upgrade from 0.5.0").

0.5.0 stores replica a, while b cannot send and keeps its samples. Every node is upgraded, with no write meanwhile. Then b sends
its backlog. Each of those scrapes shows twice, also after the finalize, and b's clock being 20 s behind fakes resets.
--control: the backlog comes after the finalize. --stay: nothing is upgraded. SKERRY_LAST_BIN is 0.5.0's launcher.
"""
import os, sys, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict

STAY = '--stay' in sys.argv
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'])
t0 = ms() + 15_000


def send(replica, later):
    for n in range(20):
        assert until(lambda: c.write(f'meter,job=j,instance=i,replica={replica} kwh={1000 + n} {t0 + (15 * n + later) * 1000}')[0] == 204, 30)


def finalize():
    assert STAY or until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
    time.sleep(8)  # a gateway reads the level every 5 s


send('a', 0)
for id in [] if STAY else c.ids:
    c.terminate(id)
    c.bin_of[id] = BIN
    c.up()
if CONTROL:
    finalize()
send('b', -20)
finalize()
count, resets, increase = (float(c.query(f'{f}(meter_kwh[5m])', time=t0 / 1000 + 290)[1]['data']['result'][0]['value'][1])
                           for f in ('count_over_time', 'resets', 'increase'))
verdict(count > 21 or resets > 0, f'20 scrapes of a counter that rises by 19 count {count:g}, with {resets:g} resets and an increase of {increase:.0f}')
