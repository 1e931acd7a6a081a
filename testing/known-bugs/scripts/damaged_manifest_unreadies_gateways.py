"""After a restart of the cluster, one region whose manifest is damaged keeps the gateway at 503 on /ready for 5 minutes, though it serves
all other regions. Behind the manual's load balancer, that stops the whole cluster (P8). In the control nothing is damaged."""
import glob, os
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 2, 1, 1))
key = next(k for k in range(99) if c.get('/admin/locate?' + q(series=f'm_v{{k="{k}"}}'))['region'] != 0)
assert c.write('\n'.join(f'm,k={k} v=1 {ms()}' for k in range(99)))[0] == 204
assert c.post('/admin/flush')[0] == 200
c.kill(*c.ids)
manifests = glob.glob(c.store + '/manifests/0/0/*.manifest')
assert manifests, 'region 0 has no manifest'
for path in [] if CONTROL else manifests:
    os.truncate(path, 10)
for id in c.ids:
    c.start(id)
assert until(lambda: c.write(f'm,k={key} v=1 {ms()}')[0] == 204, 90), 'the sound regions take no write'
ready = until(lambda: c.ready('g1'), 45)
verdict(not ready, f'the gateway takes writes for the sound regions, and {"is" if ready else "45 s later is not"} ready')
