"""While a leader reads older files, a tenth of the limit on new series passes uncounted, unless the read takes over a minute (docs/limits.md).

Four regions move to a node, and each takes 40 s to read its older files. The fourth's read waits for one of three places, and that wait counts
against its minute. So 20 s into a sound read, its new series with old timestamps pass uncharged without end.

--control: the backlog touches three regions.
"""
import shutil, time
from lib import CONTROL, Cluster, ms, q, req, until, verdict

DAY, FILES = 86_400_000, 5
c = Cluster(regions=4, s3=True, init=['--partition-by', 'site'], opts={'c': '--balance off --auto-split off'})
site = {c.get('/admin/locate?' + q(series=f'm_v{{site="{n}"}}'))['region']: n for n in range(100)}
old = ms() - (3 + FILES) * DAY
write = lambda name, regions, n, t: c.write('\n'.join(f'{name},site={site[r]},id={i} v=1 {t}' for r in regions for i in range(n)))[0]
for day in range(FILES):
    assert write('meter', range(4), 2, old + day * DAY) == 204
    assert c.post('/admin/flush')[0] == 200
for to in 's1', 's2':
    for region in c.regions():
        assert region['leader'] == to or c.post(f'/admin/regions/{region["id"]}/move?to={to}')[0] == 200
    if to == 's1':
        c.kill('s2')  # to empty its cache
        shutil.rmtree(c.dir + '/s2')
        c.start('s2')
        assert until(lambda: c.ready('s2') and all(n['state'] == 'up' for n in c.get('/admin/nodes')))
        assert c.post('/admin/limits?name=anonymous&new_series_per_hour=250')[0] == 200
        c.proxy.rule = lambda method, path: time.sleep(40 / FILES) if method == 'GET' and '.data' in path else None
assert write('meter', range(2 if CONTROL else 3), 2, old) == 204
got, began = [], time.monotonic()
while 400 not in got and got.count(204) < 10 and time.monotonic() - began < 100:
    got.append(write(f'leak{len(got)}', [3], 100, old))
charged = [line for line in req(c.http('g1'), 'GET', '/metrics')[1].splitlines() if line.startswith('skerry_gateway_new_series_total')]
verdict(got.count(204) > 2, f'under a limit of 250, writes of 100 new series got {got} in {time.monotonic() - began:.0f} s; {charged}')
