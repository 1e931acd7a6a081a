"""A pair's sample is judged by the 32 minutes on either side of it, whatever the query's range (docs/writing.md, HA pairs).

A pair samples at 10 Hz, and 1,000 s of it are deleted while still unflushed. The same window is counted by an instant query, and as the
first step of a range query. The deleted points count towards the margin's weight, so the short read sees no neighbour beyond them.
--control: those 1,000 s are never written.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() // 1000 - 7200
for replica, offset in ('a', 0), ('b', 60):
    assert c.write('\n'.join(f'm,replica={replica} v=1 {t0 * 1000 + 100 * n + offset}' for n in range(12_000) if not (CONTROL and 1000 <= n < 11_000)))[0] == 204
assert c.delete('m_v', t0 + 100, f'{t0 + 1099}.999')[0] == 204
count = 'count_over_time(m_v[10s])'
short = c.query(count, time=t0 + 100)[1]['data']['result'][0]['value'][1]
long = c.query(count, start=t0 + 100, end=t0 + 1200, step=10)[1]['data']['result'][0]['values'][0][1]
verdict(short != long, f'one window counts {short} in an instant query, and {long} in a range query')
