"""A region with settled history is split. A series of another region is then deleted, and `delete --purge` must skip all waits."""
import time
from lib import BIN, CONTROL, Cluster, DATA, ms, spawn, until, verdict
import glob

c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site'])
url, now = ['--url', c.url()], ms()
assert c.write('\n'.join(f'meter,site=s{s} kwh={day} {now - day * 86_400_000}' for s in range(24) for day in range(3, 100)))[0] == 204
assert c.post('/admin/flush')[0] < 300
until(lambda: glob.glob(c.store + '/regions/0/*.volume'), 45)  # the history has settled
time.sleep(1)
if not CONTROL:
    assert c.run('split', '0', *url)[0] == 0
time.sleep(2)
assert c.delete('{site="s2"}')[0] == 204
purge = spawn([BIN, 'delete', '--purge', '--yes', *url], DATA + '/purge.log')
until(lambda: purge.poll() is not None, 40)
listed = c.get('/admin/deletes')[0]
verdict(listed['state'] != 'purged', f'up to 40 s after --purge on an idle cluster, the delete is {listed["state"]}, waiting for {listed["waiting_for"]}')
