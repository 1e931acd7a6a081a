"""A failover of under a second lets any number of new series past a token's limit, and they are never charged.

Promised (I1, I2): past the limit on new series, a write gets 400 and only its known series are stored. Faults cost time, not a right answer.
A token that may begin 100 series an hour has begun 100. It sends 5,000 more as their leader is killed. The control kills nothing.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, opts=dict(c='--balance off'))
lines = lambda first, last: ''.join(f'm,k={k} v=1 {ms()}\n' for k in range(first, last))
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=100')[0] == 200
assert until(lambda: c.write(lines(0, 100))[0] == 204)
time.sleep(2)
body = lines(100, 5100)
if not CONTROL:
    c.kill(c.regions()[0]['leader'])
status = c.write(body)[0]
time.sleep(5)
stored = len(until(lambda: (found := c.export('m_v'))[0] == 200 and found[1]))
counted = [token['new_series_last_hour'] for token in c.get('/admin/limits')['tokens']]
took = [move['duration_millis'] for move in c.get('/admin/moves')]
verdict(stored > 120, f'the write got {status}; {stored} series are stored under a limit of 100, and {counted} are counted; failover ms: {took}')
