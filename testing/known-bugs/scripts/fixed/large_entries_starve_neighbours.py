"""Through three gateways, eight senders post requests of 28 MB, of new series, for one region. Do that node's other regions keep their writes?

Buffers have their default sizes. The light writers have a gateway of their own, and the one for another node shows whether the machine lacks CPU,
unless a failover has put both on one node.
The control sends the same lines in requests of 5,000.
"""
import time
from lib import CONTROL, Cluster, ENV, bg, ms, q, req, verdict
import itertools

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'
c = Cluster(n=(3, 2, 1, 4), regions=8, small=False, init=['--partition-by', 'site'], opts={'c': '--balance off', 'g': '--heap 2GiB'})
site = {c.get('/admin/locate?' + q(series=f'p_v{{site="p{i}"}}'))['region']: f'p{i}' for i in range(100)}
leader = {r['id']: r['leader'] for r in c.regions()}
neighbour = next(r for r in leader if r != 0 and leader[r] == leader[0])
other = next(r for r in leader if leader[r] != leader[0])
body = ''.join(f'bulk,site={site[0]},d=@@@@@@@@@@@@@-{i} n=1i {ms()}\n' for i in range(5000 if CONTROL else 500000)).encode()
ended, numbers, floods, waits = False, itertools.count(10 ** 12), [], {neighbour: [], other: []}


def flood(g):
    while not ended:
        status = c.post('/write?precision=ms', body.replace(b'@@@@@@@@@@@@@', b'%d' % next(numbers)), g, headers={'User-Agent': 'bulk'})[0]
        floods.append(status)
        time.sleep(0 if status == 204 else 1)


def light(region):
    while not ended:
        began = time.time()
        status = c.write(f'p,site={site[region]} v=1 {ms()}')[0]
        waits[region].append((round(time.time() - began, 1), status))
        time.sleep(.2)


threads = [bg(flood, f'g{2 + i % 3}') for i in range(8)]
time.sleep(15)
threads += [bg(light, region) for region in waits]
time.sleep(30)
print('leaders then:', leader, 'and now:', {r['id']: r['leader'] for r in c.regions()})
print([line for line in req(c.http(leader[0]), 'GET', '/metrics')[1].splitlines() if 'in_flight"' in line or line.startswith('skerry_network_received')])
ended = True
for thread in threads:
    thread.join()
stored = {region: sum(status == 204 for _, status in waits[region]) for region in waits}
print([line[25:120] for line in c.log('c1').splitlines() if 'storage node' in line and ' is up' not in line][:4])
print('the flood:', {status: floods.count(status) for status in set(floods)})
verdict(stored[neighbour] < 30 and max(waits[neighbour])[0] >= 4,
        f'a neighbour stored {stored[neighbour]} writes, the slowest (s, status) {sorted(waits[neighbour])[-3:]}; '
        f'a region that began on the other node stored {stored[other]}, the slowest {max(waits[other])}')
