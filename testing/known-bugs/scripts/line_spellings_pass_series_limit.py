"""A token makes no more new series than its limit (I2).

A name with 30 underscores can be spelled in 30 ways. Each becomes a series of its own, and only the first is counted. --control uses 30 names that differ.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.post('/admin/limits?name=anonymous&new_series_per_hour=10')[0] == 200
for n in range(30):
    line = f'grid{"_x" * n} {"x_" * (29 - n)}load{n if CONTROL else ""}=1 {ms()}'
    assert until(lambda: c.write(line)[0] in (204, 400), 30)
count = len(c.export('{__name__=~"grid_.+"}')[1])
verdict(count > 10, f'under a limit of 10, {count} series were made')
