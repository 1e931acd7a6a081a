"""One of four storage nodes dies in a cluster of 120,000 regions, under 100,000 points/s. Do the others stay up, and do writes resume?

The control has 12,000 regions, with the same load and death.
"""
import time
from lib import BIN, CONTROL, Cluster, ENV, bg, ms, spawn, until, verdict

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'
c = Cluster(n=(3, 4, 2, 1), regions=12000 if CONTROL else 120000, small=False, init=['--partition-by', 'site'],
            opts={'l': '--heap 4GiB', 'g': '--heap 2GiB'}, start=False)
longest, ended = {}, False


def called_down():
    return [line.split('storage node ')[1].split()[0] for line in (c.log('c1') + c.log('c2')).splitlines() if 'storage node' in line and ' is down' in line]


def write(site):
    last = time.time()
    while not ended:
        status = c.write(f'p,site={site} v=1 {ms()}')[0]
        longest[site] = max(longest.get(site, 0), time.time() - last)
        last = time.time() if status == 204 else last
        time.sleep(.2)


for id in c.ids:
    c.start(id)
if not until(lambda: all(map(c.ready, c.ids)) and (found := c.regions()) and all(r['state'] == 'active' for r in found), 70, 1):
    verdict(True, f'the cluster did not settle in 70 s; called down: {called_down()}')
spawn([BIN, 'bench', '--url', c.url(), '--series', '5M', '--shuffled', '--rate', '100k', '--duration', '100s', '--no-check', '--no-flush'],
      c.dir + '/logs/bench.log', {'SKERRY_JAVA_OPTS': '-Xmx1g'})
time.sleep(15)
writers = [bg(write, f'p{i}') for i in range(24)]
time.sleep(5)
c.kill('s1')
time.sleep(45)
ended = True
for writer in writers:
    writer.join()
print('called down:', called_down(), '\nproblems:', [p['what'] for p in c.get('/admin/problems') or []])
healthy = sorted(set(called_down()) - {'s1'})
verdict(healthy or max(longest.values()) > 20, f'healthy nodes called down: {healthy}; the longest time without a stored write was {max(longest.values()):.0f} s')
