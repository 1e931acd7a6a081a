"""A restart of the gateway renews the hour's limit on new series.

Promised: a token's limits persist, and hold for all gateways together.
Happens: the count lives only in the gateways' memory. A flood of series that makes them restart gets a whole limit each time.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
done = c.run('limits', 'anonymous', '--new-series-per-hour', '100', '--url', c.url())
assert done[0] == 0, done
for round in range(3):
    time.sleep(1)
    c.write(''.join(f'm,k={round}-{k} v=1 {ms()}\n' for k in range(90)))
    if not CONTROL:
        c.terminate('g1')
        c.up()
count = len(c.export('m_v')[1])
verdict(count > 110, f'the limit is 100 new series an hour; {count} were stored')
