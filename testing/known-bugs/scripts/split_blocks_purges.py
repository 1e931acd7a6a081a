"""A delete is `purged` within a bound, and `--purge` waits for no more than the rewrite (docs/removing.md). The children of a split
rewrite the files that they share with their parent (docs/splitting.md).

Two merges each wrote several files, and retention has dropped the first file of the second. After a split each child rewrites the
first merge's files, and then takes the rest for parts of its own output, and never rewrites them. The parent's folder is never
emptied, every purge waits for that, and so no delete in that range, or any later one, is ever purged.
The restarts only keep merged files small. The control leaves retention alone.
"""
import random
import os
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts={'s': '--deletion-delay 2s'})
day, now = 86400_000, ms()


def erase(customer, seconds=60):
    assert c.delete(f'{{customer="{customer}"}}')[0] == 204
    return c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=seconds)[0]


def stored(region):
    return [name for name in os.listdir(f'{c.store}/regions/{region}')]


for name, days, step in (('recent', 5, 2000), ('backfill', 30, 10_000)):
    assert c.write(f'meter,customer={name} kwh=1 {now - days * day}')[0] == 204
    for part in range(3):
        lines = (f'pmu,site={name} hz={random.random()} {now - days * day + i * step}' for i in range(50_000 * part, 50_000 * (part + 1)))
        assert c.write('\n'.join(lines))[0] == 204
    assert c.post('/admin/flush')[0] == 200
    c.terminate('s1')
    c.up()
    assert erase(name) == 204
before = len(stored(0))
if not CONTROL:
    assert c.post('/admin/retention?period=25d&grace=1s&confirm=true')[0] == 200
    assert until(lambda: len(stored(0)) < before, 40), 'retention dropped no file'
assert c.post('/admin/regions/0/split')[0] == 200
assert c.write(f'meter,customer=4711 kwh=1 {now}')[0] == 204
status = erase(4711)
delete = c.get('/admin/deletes')[0]
verdict(status != 204, f"within 60 s --purge got {status or 'no answer'}; the delete is {delete['state']}, with {delete['regions_left']} regions left "
                       f"and the cause {delete['waiting_for']}; the parent's folder has {stored(0)}")
