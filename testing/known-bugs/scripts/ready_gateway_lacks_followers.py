"""A gateway that starts gets ready without the route to a region that its followers still serve, and so fails reads with
`read_from=follower` that the other gateway answers. The region's topic has lost its quorum, its leader has died, and the
controller has restarted since. In the control the controller does not restart, and both gateways answer."""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(6, 3, 1, 2), store=DATA + '/store', start=False, opts={'c': '--followers 2'})
assert c.run('init', '--store', c.store, '--log-nodes', 'l1,l2,l3,l4,l5,l6', '--regions', '4', '--topics', '2')[0] == 0
c.up()
assert c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(40)))[0] == 204


def count(g):
    status, answer = c.query('count(m_v)', g, read_from='follower')
    return [row['value'][1] for row in answer['data']['result']] if status == 200 else f'{status} ...{answer[-50:].strip()}'


assert until(lambda: all(len(r['followers']) == 2 and r['state'] == 'active' for r in c.regions()))
assert until(lambda: count('g1') == ['40'])
leader = next(r['leader'] for r in c.regions() if r['topic'] == 1)
c.kill(*c.get('/admin/topics')[1]['replicas'][:2], leader)
assert until(lambda: (found := c.regions()) and all(r['leader'] != leader for r in found))
if not CONTROL:
    c.kill('c1')
    c.start('c1')
    assert until(lambda: c.ready('c1'))
c.terminate('g2')
c.start('g2')
ready = until(lambda: c.ready('g2'), 50)
assert c.ready('g1') and count('g1') == ['40'], 'g1 does not answer either'
answer = count('g2')
verdict(ready and answer != ['40'], f'g1 counts 40 series from followers; g2 is {"ready" if ready else "not ready"} and answers {answer}')
