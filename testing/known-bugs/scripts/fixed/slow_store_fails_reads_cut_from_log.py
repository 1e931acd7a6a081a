"""A gateway that is cut from two witnesses fails reads of buffered points if each store call takes 2 s, though writes go on.

Promised (W2, M14, R15): a cut costs time, and reads of buffers need no store. Each read waits for a load of the settings that began
after it came, and only one load runs at a time. In the control the store is as slow, but no link is cut.
"""
import collections, os, subprocess, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True, start=False)
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
nft('table inet marks { chain out { type filter hook output priority -10; ct state new meta skgid 2000 ct mark set 2000; }; }')
group = os.getgid()
os.setgid(2000)  # tells the gateway's packets from the others'
c.start('g1')
os.setgid(group)
c.up()
assert until(lambda: c.write(f'm v=1 {ms()}')[0] == 204 and c.query('m_v')[0] == 200)
time.sleep(2)
if not CONTROL:
    ports = ', '.join(str(c.http(id) + 1) for id in ('l1', 'l2'))
    nft('table inet cut { chain in { type filter hook input priority 0; ct mark 2000 tcp dport { %s } drop; }; }' % ports)
time.sleep(3)
c.proxy.rule = lambda method, path: time.sleep(2)
time.sleep(3)
reads, writes = [], []
for _ in range(50):
    reads.append(bg(c.query, 'm_v'))
    writes.append(bg(c.write, f'm v=1 {ms()}'))
    time.sleep(.25)
for call in reads + writes:
    call.join()
read, written = (dict(collections.Counter(call.result[0] for call in calls)) for calls in (reads, writes))
verdict(set(read) != {200}, f'reads: {read}; writes: {written}')
