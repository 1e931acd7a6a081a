"""Promised: no one query stops the others (P8). A query that is too large gets 400 or 422.

A gateway sends a query's whole plan to each storage node in one message, and never checks its size.
Past the network's 128 MiB an invariant fails on the gateway's loop, and it exits with 70. A client
that retries ends the next gateway too. Two read-only queries within the documented limits do it:

- 200 characters with time() 18 times in a subquery of 950,400 steps, each sent as a table (to g1);
- 2,500 selectors beside an extra_filters[] list of 5,500 meters, which is copied to each (to g2).

The control asks the first at a step of a minute, and the second with 5 meters.
"""
import time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 2), small=False, opts={'l': '--small', 'c': '--small', 's': '--small', 'g2': '--small'})
assert c.write(f'm,id=meter00001 kw=1 {ms()}')[0] == 204
subquery = 'max_over_time((m_kw' + ' < time()' * 18 + ')[11d:%s])' % ('1m' if CONTROL else '1s')
print('g1', str(c.query(subquery, 'g1'))[:150])
many = ' or '.join(['(' + '+'.join(['m_kw'] * 50) + ')'] * 50)
meters = '{id=~"%s"}' % '|'.join(f'meter{i:05}' for i in range(5 if CONTROL else 5500))
print('g2', str(c.query(many, 'g2', **{'extra_filters[]': meters}))[:150])
time.sleep(2)
died = {id: c.p[id].returncode for id in c.ids if not c.alive(id)}
verdict(bool(died), f'dead nodes and their exit codes: {died}')
