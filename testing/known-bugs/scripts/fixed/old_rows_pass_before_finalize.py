"""A token stores no more new series than its limit (docs/limits.md).

Under a limit of 250, a sender leaks 100 new series a write, with timestamps three days old, while reads of data files fail.
At level 4 the leader left such rows unchecked. --control finalizes first.
"""
import time
from lib import Cluster, ms, release, req, until, upgrade, verdict

c = Cluster(regions=1, s3=True, opts={'c': '--balance off --auto-split off'}, bin=release(), start=False)
upgrade(c)
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=250')[0] == 200
old = ms() - 3 * 86_400_000
write = lambda name, n, t: c.write('\n'.join(f'{name},id={i} v=1 {t}' for i in range(n)))
send = lambda *what: until(lambda: (got := write(*what))[0] != 503 and got, 30, 1)
assert send('meter', 100, old)[0] == 204
assert c.post('/admin/flush')[0] == 200
c.proxy.rule = lambda method, path: 500 if method == 'GET' and '.data' in path else None
assert c.post(f'/admin/regions/{c.regions()[0]["id"]}/move')[0] == 200
assert send('live', 1, ms())[0] == 204
time.sleep(1)
got = [write(f'leak{i}', 100, old - i * 86_400_000)[0] for i in range(10)]
charged = [line for line in req(c.http('g1'), 'GET', '/metrics')[1].splitlines() if line.startswith('skerry_gateway_new_series_total')]
verdict(got.count(204) > 1, f'with 101 series stored of 250, writes of 100 new ones got {got}; {charged}')
