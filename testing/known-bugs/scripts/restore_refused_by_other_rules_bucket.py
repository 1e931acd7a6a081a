"""A restore with the delete's selectors and range undoes it (docs/backup.md).

The only series has rollups of 5 minutes. A rule for another site, which has no series, has rollups of an hour. Three whole buckets are
deleted by the metric's name, and their restore is refused, since the rest of that hour is there. --control has no second rule.
"""
from urllib.parse import quote
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
start = (ms() // 86_400_000 - 10) * 86400
count = lambda: sum(map(len, c.export('m_kwh')[1].values()))
assert until(lambda: c.write('\n'.join(f'm,site=a kwh=1 {1000 * (start + 60 * i)}' for i in range(1, 121)))[0] == 204, 30)
assert c.post('/admin/flush')[0] == 200
for site, resolution in [('a', '5m')] + ([] if CONTROL else [('b', '1h')]):
    assert c.post(f'/admin/retention?period=3d&rollup={resolution}:2y&grace=1s&confirm=true&match=' + quote('{site="%s"}' % site))[0] == 200
assert until(lambda: count() == 24, 100, 1), count()
assert c.run('backup', '--to', DATA + '/backups', '--url', c.url())[0] == 0
assert c.delete('m_kwh', start + 601, start + 1499)[0] == 204
left = count()
status, said = c.run('restore', '--from', DATA + '/backups', '--match=m_kwh', f'--start={start + 601}', f'--end={start + 1499}', '--url', c.url())
verdict(count() != 24, f'of 24 buckets the delete left {left}, and the restore {count()}; it exits with {status}: {said[:200]!r}')
