"""An exact export and `restore --match` give a pair's copies as they are, and a delete by replica takes all that it sent (docs/ha-pairs.md).

On 0.8.0 a replica's sample replaces a point without the label. After the finalize the series is deleted and brought back in both ways.
The sample came back a second time, without the label, and so outlived its replica's delete. In --control it has replaced nothing.
"""
from lib import BIN, CONTROL, DATA, Cluster, ms, pass_through, q, release, release_0_8, req, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release_0_8(), init=['--replica-label', 'replica'])
at = ms() - 3_600_000
for line in (' kw=1', ',replica=a kw=2')[CONTROL:]:
    assert until(lambda: c.write(f'meter{line} {at}')[0] == 204, 30)
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
pass_through(c, release(), BIN)
lines = req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='meter_kw', exact='true'))[1]
delete = lambda match, id: c.post('/api/v1/admin/tsdb/delete_series?' + q(match=match, request_id=id))[0] == 204
read = lambda match: [points[at] for points in c.export(match)[1].values()]
got = {}
for way, bring in (('import', lambda: c.post('/api/v1/import', lines)[0] == 204),
                   ('restore', lambda: c.run('restore', '--from', DATA + '/backups', '--match', 'meter_kw', '--url', c.url())[0] == 0)):
    assert delete('meter_kw', way) and bring()
    got[way] = [read('meter_kw'), read('meter_kw{replica=""}')]
    assert delete('meter_kw{replica="a"}', way + '-a')
    got[way].append(read('meter_kw'))
verdict(any(each != [[2], [], []] for each in got.values()), f'the series, its points without the label, and the series after a\'s delete: {got}')
