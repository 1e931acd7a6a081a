"""With a replica label "queries need no change" (docs/writing.md), and a query may read about 3M points of a series (README).

Before the finalize a pair samples at 500 Hz, and one of its samples is corrected by a write with no replica label.
A query of one second, half an hour from that sample, holds 32 minutes of both replicas on either side, and fails.
--control: no correction. SKERRY_LAST_BIN is 0.5.0's launcher, which formats the cluster.
"""
import os
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'], small=False, start=False)
c.bin = BIN
c.up()
t0 = (ms() - 7_200_000) // 1000 * 1000
for minute in range(62):
    for replica, later in ('a', 0), ('b', 1):
        lines = '\n'.join(f'wave,replica={replica} v=1 {t0 + 60_000 * minute + 2 * n + later}' for n in range(30_000))
        assert until(lambda: c.write(lines)[0] == 204)
assert CONTROL or until(lambda: c.write(f'wave v=2 {t0}')[0] == 204)
status, answer = c.query('count_over_time(wave_v[1s])', time=t0 / 1000 + 30 * 60)
verdict(status != 200 or answer['data']['result'][0]['value'][1] != '500', f'{status} {answer}'.strip())
