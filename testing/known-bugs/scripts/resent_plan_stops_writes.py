"""No one query stops the others (P8), and beside a bad neighbour no write fails or pauses for 10 s.

The links between nodes carry 100 Mbit/s each way, and lose nothing. One legal query has a plan of 7 MB, which takes
0.6 s to send. Until a storage node has begun its answer, the gateway sends it the whole plan again four times a
second. That is more than the link carries, so the copies queue up on the connection, and writes wait behind them.
The control's query does the same work with a constant in place of time(), so its plan is small.
Needs tc (htb) and nft.
"""
import subprocess, time
from lib import CONTROL, Cluster, ENV, bg, ms, verdict

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'
c = Cluster(n=(3, 1, 1, 1), regions=1, small=False, opts={'l': '--small', 'c': '--small', 's': '--query-parallelism 1'})
at = ms() // 1000 - 60
assert c.write('\n'.join(f'meter,id=m{i} kw=1 {at * 1000}' for i in range(20000)))[0] == 204
commands = ['tc qdisc add dev lo root handle 1: htb', 'nft add table ip t', 'nft add chain ip t o "{ type filter hook output priority 0; }"']
for number, (id, way) in enumerate(((id, way) for id in c.ids for way in ('sport', 'dport')), 1):
    commands += [f'tc class add dev lo parent 1: classid 1:{number} htb rate 100mbit burst 256k cburst 256k quantum 65536',
                 f'nft add rule ip t o tcp {way} {c.http(id) + 1} meta priority set 1:{number}']
subprocess.run(' && '.join(commands), shell=True, check=True)
assert c.write(f'plain v=1 {ms()}')[0] == 204

start = time.monotonic()
query = bg(c.query, 'count(max_over_time((meter_kw < %s)[10d:1s]))' % ('2e9' if CONTROL else 'time()'), time=at + 1)
writes = []
while query.is_alive():
    sent = time.monotonic()
    writes.append((c.write(f'plain v=1 {ms()}')[0], round(time.monotonic() - sent, 1)))
    time.sleep(.1)
ran, status = time.monotonic() - start, query.result[0]
assert ran > 12 or status in (400, 422), f'the query ended too soon to tell: {query.result}'
failed, longest = [code for code, _ in writes if code != 204], max((wait for _, wait in writes), default=0)
verdict(bool(failed) or longest > 5, f'the query got {status} after {ran:.0f} s. Of {len(writes)} writes of one point beside it, these failed: {failed}. The longest took {longest} s')
