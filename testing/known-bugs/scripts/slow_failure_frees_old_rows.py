"""While a leader reads older files, a tenth of the limit on new series passes uncounted, and further writes get 503 (docs/limits.md).

One read of older files takes seconds to fail, and the store heals but is slow. During the next read, which succeeds within a minute, new series with old
timestamps pass uncharged without end, since the leader still goes by the earlier failure.

--control: no read fails.
"""
import time
from lib import CONTROL, Cluster, ms, req, until, verdict

c = Cluster(regions=1, s3=True, opts={'c': '--balance off --auto-split off'})
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=250')[0] == 200
old = ms() - 3 * 86_400_000
write = lambda name, n, t: c.write('\n'.join(f'{name},id={i} v=1 {t}' for i in range(n)))
send = lambda *what: until(lambda: (got := write(*what))[0] != 503 and got, 30, 1)
reads = lambda ruling: setattr(c.proxy, 'rule', lambda method, path: ruling() if method == 'GET' and '.data' in path else None)
assert send('meter', 100, old)[0] == 204
assert c.post('/admin/flush')[0] == 200
reads(lambda: time.sleep(4) if CONTROL else time.sleep(1.5) or 500)
assert c.post(f'/admin/regions/{c.regions()[0]["id"]}/move')[0] == 200
assert send('live', 1, ms())[0] == 204
if not CONTROL:
    assert send('meter', 100, old)[0] == 204  # gets 503 until the read has failed
reads(lambda: time.sleep(4))
got = []
while 400 not in got and len(got) < 20:
    got.append(write(f'leak{len(got)}', 100, old)[0])
charged = [line for line in req(c.http('g1'), 'GET', '/metrics')[1].splitlines() if line.startswith('skerry_gateway_new_series_total')]
verdict(got.count(204) > 1, f'with 101 series stored of 250, writes of 100 new ones got {got}; {charged}')
