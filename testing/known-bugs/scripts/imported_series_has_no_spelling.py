"""Two spellings of one series never overwrite each other (C12).

An export does not say which measurement had a name. So after its import, a line in the other spelling that comes before the first sender
has resumed takes the series, and replaces its point. --control lets the first sender resume first.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
at, file = ms(), DATA + '/all.jsonl'
assert until(lambda: c.write(f'grid_power max=1 {at}')[0] == 204, 30)
assert c.run('export', '--url', c.url(), 'grid_power_max', '-o', file)[0] == 0
assert c.run('import', '--url', c.url(), '--extra-label', 'copy=yes', file)[0] == 0
if CONTROL:
    assert c.write(f'grid_power,copy=yes max=1 {at + 1}')[0] == 204
assert c.write(f'grid,copy=yes power_max=2 {at}')[0] == 204
series = c.export('{copy="yes"}')[1]
verdict(len(series) != 2, f'1 was imported, and the other spelling wrote 2; stored: {series}')
