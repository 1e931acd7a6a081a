"""A restored cluster runs a delete a second time, and takes newer points, if one page of the audit was lost, though its copy was sound.

Promised (docs/removing.md): a delete with the same request_id takes nothing, and the audit remembers each for good, in two objects.
Three jobs each delete and purge a customer, who then sends again. The first page is lost, a backup is made and restored with no warning,
and the jobs are repeated. With --damage the page has a flipped bit, and is deleted as the failed backup advises. The control leaves it alone.
"""
import os, sys
from lib import CONTROL, Cluster, DATA, ms, q, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), regions=1)
job = lambda c, who: until(lambda: c.post('/api/v1/admin/tsdb/delete_series?' + q(match=f'{{customer="{who}"}}', request_id='job'))[0] == 204, 30)
for who in 'abc':
    assert until(lambda: c.write(f'meter,customer={who} kwh=1 {ms()}')[0] == 204, 30)
    assert job(c, who) and c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
    assert c.write(f'meter,customer={who} kwh=2 {ms()}')[0] == 204
page = min(glob.glob(c.store + '/cluster/audit/*'))
backup = lambda: c.run('backup', '--url', c.url(), '--to', DATA + '/bk')
if '--damage' in sys.argv:
    data = bytearray(open(page, 'rb').read())
    data[len(data) // 2] ^= 1
    open(page, 'wb').write(data)
    print(backup())
if not CONTROL:
    os.remove(page)
assert (done := backup())[0] == 0, done
c.down()
assert (done := c.run('restore', '--from', DATA + '/bk', '--store', DATA + '/new', '--log-nodes', 'l1,l2,l3'))[0] == 0, done
d = Cluster('d', 9600, n=(3, 1, 1, 1), store=DATA + '/new')
assert len(d.export('meter_kwh')[1]) == 3
assert all(job(d, who) for who in 'abc')
left = d.export('meter_kwh')[1]
verdict(len(left) != 3, f'after the repeats, {len(left)} of 3 customers have their newer point')
