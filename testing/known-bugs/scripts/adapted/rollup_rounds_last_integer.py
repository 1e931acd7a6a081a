"""An export of rollups gives a 64-bit integer that nobody wrote.

Promised (docs/rollups.md, docs/data-model.md): an export gives each bucket's last point, and 64-bit integers are not rounded.
The control's integers are below 2**53.
"""
from lib import CONTROL, Cluster, ms, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // HOUR * HOUR - 240 * HOUR
base = 1000 if CONTROL else 2**60
written = {start + i * 60_000: base + i for i in range(1, 180) if i % 60}
assert c.write('\n'.join(f'm,site=s1 v={v}i {t}' for t, v in written.items()))[0] == 204
assert c.export('m_v')[1] == {'__name__=m_v,site=s1': written}
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
until(lambda: sum(map(len, c.export('m_v', rollups='last')[1].values())) < 20, 100, 1)
got = c.export('m_v', exact='true', rollups='last')[1]['__name__=m_v,site=s1']
wrong = {written[t]: v for t, v in got.items() if written[t] != v}
verdict(bool(wrong), f'{len(wrong)} of {len(got)} exported points differ from those written: {wrong}')
