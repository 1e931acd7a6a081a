"""A series that clashes with no other is reached by its own name (C1).

A region has seen 32,768 series whose names have two underscores. Two sites of one db then spell one name differently, and the second is renamed.
This is what remains of spelling_differs_by_region. --control writes 1,024 series first.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
at = ms()
fields = ','.join(f'f_{n}=1' for n in range(1024))
assert until(lambda: c.write('\n'.join(f'other,host=h{n} {fields} {at}' for n in range(1 if CONTROL else 32)))[0] == 204, 30)
for line in 'grid_power,site=a max', 'grid,site=b power_max':
    assert c.write(f'{line}=1 {at}')[0] == 204
series = c.export('grid_power_max')[1]
verdict(len(series) != 2, f'two sites sent grid_power_max, and the name gives {list(series)}')
