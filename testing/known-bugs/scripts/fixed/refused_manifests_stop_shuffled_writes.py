"""W4 (P8), B9: one region's backlog must not starve the others.

The store refuses one region's manifests, and takes its files, while the store serves the others. Its buffer fills. Other regions have room, but every request with one row
for it gets 503, which under shuffled traffic is every request. --control leaves the store alone.
"""
import os
from lib import CONTROL, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 2, 1, 1), s3=True, init=['--partition-by', 'site'], opts=dict(s='--write-buffer 8MiB', c='--balance off'))
stuck = {site for site in range(40) if c.get('/admin/locate?' + q(series=f'm_v{{site="{site}"}}'))['region'] == 0}
others = [site for site in range(40) if site not in stuck]
c.proxy.rule = lambda method, path: 503 if method == 'PUT' and '/manifests/0/0/' in path and not CONTROL else None
rows = lambda sites, size=1: '\n'.join(f'm,site={site} v="{os.urandom(size).hex()}" {ms()}' for site in sites)
slowed = any(c.write(rows(stuck, 10_000))[0] != 204 for _ in range(40))
# If it is slowed, a light sender grows it until it closes. If not, it has taken more than the whole buffer.
until(lambda: c.write(rows(stuck, 500))[0] != 204 and c.write(rows([min(stuck)]))[0] != 204, 90 if slowed else 15, .15)
assert until(lambda: c.write(rows(others))[0] == 204, 10), 'the other regions take no writes either'
answers = [c.write(rows([*others, min(stuck)])) for _ in range(4)]
verdict(all(status != 204 for status, _ in answers),
        f'{len(others)} rows for healthy regions get 204, and with one row for region 0: {[status for status, _ in answers]} {answers[-1][1][:100]}')
