"""A delete that starts inside a series' first bucket takes all its points, yet the series outlives the purge.

Promised (docs/rollups.md, docs/removing.md): such a delete is refused with a range that takes whole buckets, and the purge removes
the labels of series that have no points left. The control's delete starts before the bucket's first point.
"""
import re
import os
from lib import CONTROL, Cluster, ms, q, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // HOUR * HOUR - 240 * HOUR
assert c.write('\n'.join(f'm,site=s1,customer={who} v={i} {start + i * 60_000}' for i in range(1, 180) for who in ('janedoe4711', 'other')))[0] == 204
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
assert until(lambda: sum(map(len, c.export('m_v', rollups='last')[1].values())) < 20, 100, 1), 'nothing was rolled up'
status, text = c.delete('{customer="janedoe4711"}', start // 1000 + (1 if CONTROL else 1800))
assert status == 400, text
assert c.delete('{customer="janedoe4711"}', re.search(r'from (\S+Z) to', text)[1])[0] == 204
assert c.run('delete', '--purge', '--yes', '--url', c.url())[0] == 0
assert until(lambda: all(d['state'] == 'purged' for d in c.get('/admin/deletes')))
points = c.export('{customer="janedoe4711"}', rollups='last')
listed = c.get('/api/v1/label/customer/values?start=0')['data']
series = c.get('/api/v1/series?' + q(match='{customer="janedoe4711"}', start=0))['data']
objects = [name for folder, _, names in os.walk(c.store) for name in names if b'janedoe4711' in open(f'{folder}/{name}', 'rb').read()]
verdict(points == (200, {}) and bool('janedoe4711' in listed or series or objects),
        f'after the purge: export {points}, label values {listed}, series {series}, objects with the label {objects}')
