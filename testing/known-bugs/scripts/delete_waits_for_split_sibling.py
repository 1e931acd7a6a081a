"""P8, and docs/removing.md: a delete flushes each region that can hold its series, and "waits for no other region".

The store refuses the files of one of two regions. A delete is pinned by its partition label to the other, which takes
writes, flushes and reads. If the two came from a split, the delete waits for the stuck one all the same, and gets no answer.
With --control the cluster is formatted with the two regions, and has the same fault.
"""
from lib import CONTROL, Cluster, ms, q, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2 if CONTROL else 1, s3=True, init=['--partition-by', 'site'], opts={'c': '--balance off'})
if not CONTROL:
    assert c.post('/admin/regions/0/split')[0] == 200
where = {site: c.get('/admin/locate?' + q(series=f'm_v{{site="{site}"}}'))['region'] for site in range(20)}
stuck = next(region for region in where.values() if region != where[0])
c.proxy.rule = lambda method, path: 503 if method == 'PUT' and f'/regions/{stuck}/' in path else None
assert c.write('\n'.join(f'm,site={site} v=1 {ms()}' for site in where))[0] == 204
answer = c.delete('{site="0"}', timeout=40)
listed = [(each['state'], each['regions_left'], each['waiting_for']) for each in c.get('/admin/deletes')]
verdict(answer[0] != 204, f'site 0 is in region {where[0]}, and only region {stuck} cannot flush. Within 40 s its delete got '
                          f'{answer[0] or "no answer"}; state, regions left and cause: {listed}')
