"""A purge removes the labels of series that have no points left (D11).

A region keeps a hash of the name and labels of each series whose name has two underscores, also after its purge. So whoever guesses
the labels can confirm them: a line in the other spelling is renamed. --control guesses only customers that there never were.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.write(f'grid_power,customer=4711 max=1 {ms()}')[0] == 204, 30)
assert c.post('/api/v1/admin/tsdb/delete_series?match[]=grid_power_max')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] < 300
assert until(lambda: "'purged'" in str(c.get('/admin/deletes')), 180, 1)
c.kill('s1')
c.start('s1')
for guess in 4712 if CONTROL else 4711, 4713:
    assert until(lambda: c.write(f'grid,customer={guess} power_max=2 {ms()}')[0] == 204, 60)
series = list(c.export('{customer!=""}')[1])
assert len(series) == 2
verdict(str(series).count('::grid') == 1, f'after the purge of customer 4711 and a restart, two guesses are stored as {series}')
