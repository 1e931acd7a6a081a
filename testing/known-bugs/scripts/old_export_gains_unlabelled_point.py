"""An import makes a pair of an exact export's copies again (docs/ha-pairs.md).

Before the finalize a replica's sample replaces a point without the label. The export of that time is imported after the finalize.
The sample then also lies there without the label, and outlives its replica's delete. --control exports after the finalize.
"""
from lib import BIN, CONTROL, Cluster, ms, pass_through, q, release, req, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release(), init=['--replica-label', 'replica'])
at = ms() - 3_600_000
for line in (' kw=1', ',replica=a kw=2'):
    assert until(lambda: c.write(f'meter{line} {at}')[0] == 204, 30)
export = lambda: req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='meter_kw{replica=~".*"}', exact='true'))[1]
early = export()
pass_through(c, BIN)
assert c.post('/api/v1/import', (export() if CONTROL else early).replace('meter_kw', 'copy_kw'))[0] == 204
read = lambda: [points[at] for points in c.export('copy_kw')[1].values()]
shown = read()
assert c.delete('copy_kw{replica="a"}')[0] == 204
verdict(shown != [2] or read() != [], f'the import shows {shown}, and after a\'s delete {read()}')
