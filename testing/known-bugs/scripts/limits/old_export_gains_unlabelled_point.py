"""An export from before the finalize has a replica's sample twice if it replaced a point without the label. An import stores both, as it must for a correction.

The series shows the same. The second point outlives a delete by replica, and goes with one by `replica=""` or by the series.
The same lines come from a finalized cluster whose sample was corrected to the same value. --control exports after the finalize, and has the sample once.
"""
import json
from lib import BIN, CONTROL, Cluster, ms, pass_through, q, release, release_0_8, req, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release_0_8(), init=['--replica-label', 'replica'])
at = ms() - 3_600_000
for line in (' kw=1', ',replica=a kw=2'):
    assert until(lambda: c.write(f'meter{line} {at}')[0] == 204, 30)
export = lambda name: req(c.http('g1'), 'GET', '/api/v1/export?' + q(match=name + '{replica=~".*"}', exact='true'))[1].replace(name, 'NAME')
early = export('meter_kw')
pass_through(c, release(), BIN)
assert c.write(f'twin,replica=a kw=2 {at}\ntwin kw=2 {at}')[0] == 204
rows = lambda text: sorted(json.dumps(json.loads(line), sort_keys=True) for line in text.splitlines())
assert rows(early) == rows(export('twin_kw')), (early, export('twin_kw'))
for name in 'one', 'other':
    assert c.post('/api/v1/import', (export('meter_kw') if CONTROL else early).replace('NAME', name))[0] == 204
read = lambda match: [points[at] for points in c.export(match)[1].values()]
got = [read('one')]
for match in 'one{replica="a"}', 'one{replica=""}':
    assert c.delete(match)[0] == 204
    got.append(read('one'))
assert c.delete('other')[0] == 204
got.append(read('other{replica=~".*"}'))
verdict(got != [[2], [] if CONTROL else [2], [], []],
        'the import shows {}, after a\'s delete {}, and after that of no replica {}. A delete of the series leaves {}'.format(*got))
