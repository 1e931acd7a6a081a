"""A point without the replica label is overwritten by a replica's at the same time. A delete of that replica then shows the overwritten value again.

Promised: an overwritten value never comes back, and no flush changes an answer.
Happens: with a flush between the writes the old value returns, unless their files have been merged. The control deletes without the matcher.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t = ms() - 600_000
left = {}
for name in 'flushed', 'buffered':
    assert c.write(f'{name} v=7 {t}')[0] == 204
    assert name == 'buffered' or c.post('/admin/flush')[0] == 200
    assert c.write(f'{name},replica=a v=8 {t}')[0] == 204
    assert c.export(name + '_v{replica=~".*"}')[1] == {f'__name__={name}_v,replica=a': {t: 8}}
    assert c.delete(name + ('_v' if CONTROL else '_v{replica="a"}'))[0] == 204
    left[name] = [v for points in c.export(name + '_v')[1].values() for v in points.values()]
verdict(any(left.values()), f'before the delete the only point was 8, of replica a; after it the export has {left}')
