"""While the store throttles, `backup --verify` calls a sound backup "not whole", and tells the operator to delete its files.

Promised: --verify names what is missing or damaged. A file that the cluster has since merged away cannot be copied again.

What happens: three GETs of one data file get 503. The file is listed in `problems`, followed by "delete the damaged files". A second run finds the backup whole.

--control has no throttling.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True)
assert c.write(f'm,meter=m1 v=1 {ms()}')[0] == 204
to = ['--to', 's3://bucket/backups', *c.s3]
assert c.run('backup', '--url', c.url(), *to)[0] == 0
c.down()
refusals = [] if CONTROL else [503] * 3
c.proxy.rule = lambda method, path: refusals.pop() if refusals and path.endswith('.data') else None
code, said = c.run('backup', '--verify', *to)
assert c.run('backup', '--verify', *to)[0] == 0
verdict('delete the damaged' in said, f'--verify of a sound backup exits with {code}: {said!r}')
