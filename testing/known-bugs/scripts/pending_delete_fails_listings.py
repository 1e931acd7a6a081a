"""D6, docs/querying.md: a delete hides its points, and reads go on. A listing of 7 metric names that works before a delete works after it.

Two regions have 80 daily files of 12,000 meters. The older points of a tenth of the meters are deleted. The lists of metric names and
of label names then get 422, "the query needs more than its 21 MiB of memory".

--control: no delete.
"""
from lib import CONTROL, Cluster, ms, req, until, verdict

DAYS, METERS = 80, 12_000
c = Cluster(n=(3, 1, 1, 1), regions=2, opts={'c': '--balance off --auto-split off'})
today = ms() // 86_400_000
lines = ''.join(f'meter,m=m{m} a={m * 7919}i,b=1,c=1,d=1,e=1,f=1,t="x{m}" @\n' for m in range(METERS))
for day in range(today - DAYS, today):
    assert until(lambda: c.write(lines.replace('@', str(day * 86_400_000 + 43_200_000)))[0] == 204)
    assert c.post('/admin/flush')[0] == 200
ask = lambda: {path: req(c.http('g1'), 'GET', '/api/v1/' + path)[0] for path in ('label/__name__/values', 'labels')}
assert set(ask().values()) == {200}
if not CONTROL:
    assert c.delete('{m=~"m.*3"}', end=(today - 20) * 86400)[0] == 204
after = ask()
verdict(set(after.values()) != {200}, f'listings that got 200 now get {after}')
