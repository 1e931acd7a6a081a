"""A small panel whose step is the scrape interval is computed whole at each refresh.

Promised (Q2): a refreshed, aligned panel computes only its new steps, unless its result is too large for the cache.
The panel sums two series over 200 steps of one point each. The control has thirty points in each step.
"""
from lib import Cluster, CONTROL, ms, req, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // 30_000 * 30 - 7200
every = 1 if CONTROL else 30
assert c.write(''.join(f'm,i={i} v={t} {(start + t) * 1000}\n' for i in range(2) for t in range(0, 7000, every)))[0] == 204
for refresh in range(10):
    assert c.query('sum(m_v)', start=start + refresh * 30, end=start + (refresh + 199) * 30, step=30)[0] == 200
lines = req(c.http('s1'), 'GET', '/metrics')[1].splitlines()
computed = next(float(line.split()[-1]) for line in lines if line.startswith('skerry_storage_result_cache_steps_total{result="miss"}'))
verdict(computed > 500, f'ten refreshes computed {computed:.0f} steps, of which 209 were new')
