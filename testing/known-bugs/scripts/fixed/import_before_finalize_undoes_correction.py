"""What needs the new level is refused until the finalize (docs/upgrading.md), and an import makes a pair of its copies again.

A finalized cluster has a replica's sample beneath a correction. Its exact export and its backup go into a cluster that is not finalized,
where the sample replaced the correction. Each must show the correction, or be refused with the remedy. --control finalizes first.
"""
from lib import DATA, Cluster, ms, q, release, req, until, upgrade, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
at = ms() - 3_600_000
assert until(lambda: c.write('\n'.join(f'{name}{line} {at}' for name in 'ab' for line in (',replica=a kw=1', ' kw=2')))[0] == 204, 30)
lines = req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='a_kw', exact='true'))[1]
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
c.down()
d = Cluster('d', 9600, n=(3, 1, 1, 1), regions=1, bin=release(), init=['--replica-label', 'replica', '--replica-interval', '1h'], start=False)
upgrade(d)
assert until(lambda: d.post('/api/v1/import', lines)[0] == 204, 30)
code, text = d.run('restore', '--from', DATA + '/backups', '--match', 'b_kw', '--url', d.url())
imported, restored = ([points[at] for points in d.export(name)[1].values()] for name in ('a_kw', 'b_kw'))
refused = code != 0 and '--finalize' in text and not restored
verdict(imported != [2] or not (refused or restored == [2]), f'the import shows {imported}, and the restore {restored}: {text}')
