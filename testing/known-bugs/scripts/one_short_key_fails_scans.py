"""An export streams a region of any size, and an aggregate is worked out series by series (docs/querying.md).

A scan takes a region's label sets in batches, and sizes a batch by the length of the very first one. If that one is short
and the others are long, a batch is many times the memory that it should be, and export and count() get 422.
With --control the one short series is left out, and both work.
"""
from lib import CONTROL, Cluster, until, verdict

LENGTH, SERIES = 4000, 24000
c = Cluster(n=(3, 1, 1, 1), regions=1, opts={'c': '--balance off', 's': '--scan-memory 256MiB'})  # The default, without --small.
if not CONTROL:
    assert c.write('sql,db=a calls=1 1000')[0] == 204
for first in range(0, SERIES, 1000):
    lines = '\n'.join('sql,db=a,statement=' + f'{each}_'.ljust(LENGTH, 'x') + ' calls=1 1000' for each in range(first, first + 1000))
    assert until(lambda: c.write(lines)[0] == 204)
assert c.post('/admin/flush')[0] == 200
exported, counted = c.export('sql_calls'), c.query('count(sql_calls)', time=1)
verdict(exported[0] != 200 or counted[0] != 200,
        f'export: {exported[0]}, {len(exported[1]) if exported[0] == 200 else exported[1].strip()}; count(): {counted[0]}')
