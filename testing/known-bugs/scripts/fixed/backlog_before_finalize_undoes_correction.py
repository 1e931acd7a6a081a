"""A point without the label ranks before both replicas (H11), also if one of them is late.

On this build before the finalize, a pair has equal timestamps. a's sample is flushed. Its correction and b's backlog then share a flush,
which at level 4 dropped the correction. --control finalizes first.
"""
import time
from lib import BIN, CONTROL, Cluster, ms, release, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1h'], bin=release())
c.down()
c.bin = BIN
c.up()
if CONTROL:
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 60, 1)
    time.sleep(6)
at = ms() - 3_600_000
for lines in (f'meter,replica=a kw=9999 {at}', f'meter kw=2 {at}\nmeter,replica=b kw=9999 {at}'):
    assert until(lambda: c.write(lines)[0] == 204, 30)
    assert c.post('/admin/flush')[0] == 200
[shown] = c.export('meter_kw')[1].values()
verdict(shown[at] != 2, f'the reading was corrected to 2, and is {shown[at]}')
