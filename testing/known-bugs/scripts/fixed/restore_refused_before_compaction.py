"""A restore with the delete's selectors and range undoes it (docs/backup.md).

A rule for hourly rollups is in its grace, so a delete of ten minutes would leave the rest of that hour, and the restore would be refused.
The delete is refused instead, and the script takes the range that the error names.
--control deletes and restores the whole hour.
"""
import re
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
start = (ms() // 86_400_000 - 10) * 86400
first, last = (start + 1, start + 3600) if CONTROL else (start + 600, start + 1200)
assert until(lambda: c.write('\n'.join(f'm kwh=1 {1000 * (start + 60 * i)}' for i in range(1, 121)))[0] == 204, 30)
assert c.run('backup', '--to', DATA + '/backups', '--url', c.url())[0] == 0
assert c.post('/admin/retention?period=3d&rollup=1h:2y&confirm=true')[0] == 200
status, text = c.delete('m_kwh', first, last)
if status == 400:
    first, last = re.search(r'from (\S+Z) to (\S+Z)', text).groups()
    status, text = c.delete('m_kwh', first, last)
assert status == 204 and sum(map(len, c.export('m_kwh', rollups='last')[1].values())) < 120, text
status, said = c.run('restore', '--from', DATA + '/backups', '--match=m_kwh', f'--start={first}', f'--end={last}', '--url', c.url())
count = sum(map(len, c.export('m_kwh', rollups='last')[1].values()))
verdict(count != 120, f'{count} of 120 points show; the restore exits with {status}: {said[:200]!r}')
