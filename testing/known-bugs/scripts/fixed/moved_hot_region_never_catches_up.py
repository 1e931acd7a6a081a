"""A region with 30% of the writes moves, under a write buffer of 2 GiB. Is it read again while the load goes on?

The cluster and the generator share four cores. The control has the same load and no move.
"""
import os, time
from lib import BIN, CONTROL, Cluster, ENV, ms, q, spawn, until, verdict

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'
c = Cluster(regions=24, small=False, init=['--partition-by', 'site'], opts={'s': '--write-buffer 2GiB', 'g': '--heap 2GiB', 'c': '--balance off'})
load = spawn([BIN, 'bench', '--url', c.url(), '--series', '1M', '--hot-percent', '30', '--connections', '512', '--duration', '150s', '--no-check', '--no-flush'],
             c.dir + '/logs/bench.log', {'SKERRY_JAVA_OPTS': '-Xmx2g'})
time.sleep(25)
hot = max(c.regions(), key=lambda r: r['bytes_per_second'])['id']
site = next(f'p{i}' for i in range(2000) if (c.get('/admin/locate?' + q(series=f'p_v{{site="p{i}"}}')) or {}).get('region') == hot)
assert until(lambda: c.write(f'p,site={site} v=1 {ms()}')[0] == 204, 30)
assert c.query(f'p_v{{site="{site}"}}')[0] == 200
if not CONTROL:
    print('the move:', c.post(f'/admin/regions/{hot}/move'))

began = last = time.time()
longest, failures = 0, []
while time.time() - began < 45:
    status, answer = c.query(f'p_v{{site="{site}"}}')
    longest = max(longest, time.time() - last)
    if status == 200:
        last = time.time()
    else:
        failures.append(answer.strip())
    time.sleep(.5)
assert load.poll() is None, c.log('bench')
print('the region:', c.regions()[hot], '\nproblems:', [p['what'] for p in c.get('/admin/problems')])
verdict(failures and longest > 30, f'the longest time without an answered read of region {hot} was {longest:.0f} s; failures: {failures[-1:]}')
