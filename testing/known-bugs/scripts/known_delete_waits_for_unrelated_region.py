"""One region without a leader holds up every delete, even of a series that cannot be in it.

Promised: no one region stops the others (P8).
Happens: topic 1 has lost its quorum, so after a storage node's restart its region has no leader.
A delete pins its partition to a region of topic 0, which takes writes and reads, and still fails.
"""
import time
from lib import CONTROL, Cluster, DATA, ms, q, until, verdict

c = Cluster(n=(6, 1, 1, 1), store=DATA + '/store', start=False, opts=dict(c='--balance off'))
done = c.run('init', '--store', c.store, '--log-nodes', 'l1,l2,l3,l4,l5,l6', '--regions', '2', '--topics', '2', '--partition-by', 'site')
assert done[0] == 0, done
c.up()
healthy = next(r['id'] for r in c.regions() if r['topic'] == 0)
site = next(k for k in range(50) if c.get('/admin/locate?' + q(series=f'm_v{{site="{k}"}}'))['region'] == healthy)
assert c.write(''.join(f'm,site={k} v=1 {ms()}\n' for k in range(50)))[0] == 204
topics = c.get('/admin/topics')
if not CONTROL:
    c.kill(*set(topics[1]['replicas']) - set(topics[0]['replicas']))
c.kill('s1')
c.start('s1')
assert until(lambda: c.write(f'm,site={site} v=2 {ms()}')[0] == 204) and c.export(f'{{site="{site}"}}')[0] == 200
began = time.monotonic()
answer = c.delete(f'{{site="{site}"}}', timeout=45)
verdict(answer[0] != 204, f'after {time.monotonic() - began:.0f} s the delete gets {answer}; deletes: {c.get("/admin/deletes")}')
