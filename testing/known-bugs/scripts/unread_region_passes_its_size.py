"""A token stores no more new series than its limit (docs/limits.md).

A region moves while reads of data files fail. Its new leader passes as many unknown series as those files hold.
In the control the store is sound.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(regions=1, s3=True, opts={'c': '--balance off --auto-split off'})
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=150')[0] == 200
write = lambda name: c.write('\n'.join(f'{name},id={i} v=1 {ms()}' for i in range(100)))[0]
send = lambda name: until(lambda: (got := write(name)) != 503 and got, 20, 1)
assert send('meter') == 204
assert c.write('\n'.join(f'leak{i},id=0 v=1 {ms()}' for i in range(4)))[0] == 204
assert c.post('/admin/flush')[0] == 200
if not CONTROL:
    c.proxy.rule = lambda method, path: 500 if method == 'GET' and '.data' in path else None
assert c.post(f'/admin/regions/{c.regions()[0]["id"]}/move')[0] == 200
got = send('leak0')
verdict(got == 204, f'with 104 series stored of 150, a write of 99 new ones got {got}')
