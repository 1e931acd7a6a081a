"""A token stores no more new series than its limit (docs/limits.md).

A region moves while reads of data files fail. Its new leader knows only which labels and names it has, so their new combinations pass.
In the control the store is sound.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(regions=1, s3=True, opts={'c': '--balance off --auto-split off'})
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=250')[0] == 200
write = lambda name: c.write('\n'.join(f'{name},id={i} v=1 {ms()}' for i in range(100)))[0]
send = lambda name: until(lambda: (got := write(name)) != 503 and got, 20, 1)
assert send('meter') == 204
assert c.write('\n'.join(f'leak{i},id=0 v=1 {ms()}' for i in range(4)))[0] == 204
assert c.post('/admin/flush')[0] == 200
if not CONTROL:
    c.proxy.rule = lambda method, path: 500 if method == 'GET' and '.data' in path else None
assert c.post(f'/admin/regions/{c.regions()[0]["id"]}/move')[0] == 200
assert send('meter') == 204
got = [send(f'leak{i}') for i in range(4)]
verdict(got.count(204) > 1, f'with 104 series stored of 250, writes of 99 new ones got {got}')
