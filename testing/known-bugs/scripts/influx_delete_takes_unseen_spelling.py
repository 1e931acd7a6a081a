"""An InfluxDB delete takes only what it names, or gets 400 (D9), and a longer retention within the grace shows everything again (D4).

`grid_power max` and `grid power_max` are written under different tags, and the delete names the first. In one db the second's point is
in its grace. The other db is copied to a second cluster by `restore --match`. --control leaves out the short retention and the copy.
"""
import json
from lib import CONTROL, DATA, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
at, wrong = ms(), []


def delete(cluster, db):
    body = dict(start='1970-01-01T00:00:00Z', stop='2100-01-01T00:00:00Z', predicate='_measurement="grid_power" AND _field="max"')
    return cluster.post(f'/api/v2/delete?db={db}', json.dumps(body))[0]


def has(cluster, db):
    return bool(cluster.export(f'{{db="{db}",site="other"}}')[1])


def run(*words):
    done = c.run(*words)
    assert done[0] == 0, done


for db, age in ('grace', 30 * 3_600_000), ('restored', 0):
    assert c.post(f'/write?precision=ms&db={db}', f'grid_power,site=meant max=1 {at}\ngrid,site=other power_max=2 {at - age}')[0] == 204
assert c.post(f'/admin/retention?period={9 if CONTROL else 1}d&confirm=true')[0] == 200
status = delete(c, 'grace')
assert c.post('/admin/retention?period=30d&confirm=true')[0] == 200
wrong += [('grace', status)] * (not has(c, 'grace'))
if not CONTROL:
    run('backup', '--url', c.url(), '--to', DATA + '/backup')
    c.down()
    c = Cluster('second', 9600, n=(3, 1, 1, 1), regions=1)
    run('restore', '--from', DATA + '/backup', '--url', c.url(), '--match', '{db="restored"}')
assert has(c, 'restored')
status = delete(c, 'restored')
wrong += [('restored', status)] * (not has(c, 'restored'))
verdict(bool(wrong), f'a delete of grid_power max took the point of the measurement grid in: {wrong}')
