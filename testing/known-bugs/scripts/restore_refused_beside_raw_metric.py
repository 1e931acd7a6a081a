"""`restore --match` with "the delete's selectors and range" undoes a delete of rolled-up times (docs/backup.md).

A meter has one metric that is rolled up and one that stays raw. Two whole hours of the meter are deleted. The restore grows the range for both metrics,
finds the raw one's earlier points, and refuses the rollups. In --control both metrics are rolled up.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // 3_600_000 * 3600 - 240 * 3600
assert until(lambda: c.write('\n'.join(f'm,meter=a kwh=1,v=1 {1000 * (start + 60 * i)}' for i in range(1, 361)))[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true' + ('' if CONTROL else '&match=m_v'))[0] == 200
assert until(lambda: sum(map(len, c.export('m_v')[1].values())) < 20, 120, 1), 'nothing was rolled up'
assert c.run('backup', '--to', DATA + '/backups', '--url', c.url())[0] == 0
same = '--match={meter="a"}', f'--start={start + 7200}', f'--end={start + 14400}', '--url', c.url()
assert c.run('delete', '--yes', *same)[0] == 0
status, said = c.run('restore', '--from', DATA + '/backups', *same)
total = c.query('sum_over_time(m_v[6h])', time=start + 21600)[1]['data']['result'][0]['value'][1]
verdict(total != '360', f'the sum was 360 and is {total}; the restore exits with {status}: {said[:200]!r}')
