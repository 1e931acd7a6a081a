"""Reads of buffers and cached files go on while the store is down (R15).

2,000 sites of a db once spelled its own name in the other way, and clash with no series. The region has moved, and its rule works from the cache.
In an outage of the store a meter reports that was silent for a week, and the rule fails, since it wants that old file. --control leaves out those sites.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

RULE = 'count(grid_power_max{db="a"})'
c = Cluster(n=(3, 2, 1, 1), regions=1, s3=True, opts={'c': '--balance off'})


def write(lines):
    assert until(lambda: c.post('/write?precision=ms&db=a', lines)[0] == 204, 30)


for days in (10, 9, 8, 0):
    if not days and not CONTROL:
        write('\n'.join(f'grid,site=other{n} power_max=2 {ms()}' for n in range(2000)))
    write('\n'.join(f'grid_power,site=m{n} max=1 {ms() - days * 86_400_000}' for n in range(1000 if days else 999)))
    assert c.post('/admin/flush')[0] == 200
time.sleep(15)
assert c.post('/admin/regions/0/move')[0] == 200
time.sleep(3)
assert c.query(RULE)[0] == 200
c.proxy.rule = lambda method, path: 503
write(f'grid_power,site=m999 max=2 {ms()}')
status, answer = c.query(RULE)
verdict(status != 200, f'with the store down, a rule over buffers and cached files got {status}: {str(answer)[:280]}')
