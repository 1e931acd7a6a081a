"""absent_over_time refuses a nested subquery that 0.5.0 answers, with "vector cannot contain metrics with the same labelset".

The inner last_over_time gives one metric both with and without its name, at the same time. absent_over_time asks only whether there is any
value, so no labels can clash. Gateway g2 is of 0.5.0. --control: the metric never falls below 0, so it always keeps its name.
"""
import os
from lib import BIN, CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 2), regions=1, bin=os.environ['SKERRY_LAST_BIN'], start=False)
c.bin_of.update(g1=BIN, s1=BIN)
c.up()
start = (ms() // 60_000 - 30) * 60_000
assert c.write('\n'.join(f'm v={3 if CONTROL or n % 2 else -1} {start + n * 60_000 - 100}' for n in range(20)))[0] == 204
query = 'absent_over_time(last_over_time((m_v > 2 or -m_v > 0)[5m:1m])[5m:1m])'
new, old = (c.query(query, g, time=start // 1000 + 900) for g in ('g1', 'g2'))
assert old[0] == 200, old
verdict(new != old, f'0.5.0 answers {old[1]["data"]["result"]}, and this build {str(new).strip()}')
