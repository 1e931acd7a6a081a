"""A write that got 504 while its storage node was suspended overwrites a correction that was sent after that 504.

Promised (W10): an abandoned write never overwrites one sent after its 504. libfaketime stands in for the suspension.
The correction's gateway starts during the suspension, so it cannot tell the node of it.
The first gateway's packets are dropped as the node wakes, so it cannot tell the node either.
There is one storage node, so nothing fails over. In the control it is only paused, and its clock runs on.
"""
import glob, os, subprocess, time
from lib import CONTROL, DATA, Cluster, bg, ms, until, verdict

offset = DATA + '/offset'
open(offset, 'w').write('+0')
c = Cluster(n=(3, 1, 1, 2), regions=1, start=False)
c.env_of['s1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=offset,
                      FAKETIME_NO_CACHE='1', FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
group = os.getgid()
os.setgid(2000)  # tells the first gateway's packets from the others'
c.start('g1')
os.setgid(group)
c.up()
now = ms()
for g in 'g1', 'g2':
    assert until(lambda: c.write(f'm,k=0 v=0 {now}', g)[0] == 204)
c.pause('s1')
paused = time.monotonic()
c.kill('g2')
c.start('g2')
old = c.write('\n'.join(f'm,k={k} v=1,t="{os.urandom(8).hex()}" {now}' for k in range(50000)), 'g1')
assert old[0] == 504, old
correction = bg(until, lambda: c.write(f'm,k=0 v=2 {now}', 'g2')[0] == 204)
time.sleep(.5)
nft('table inet cut { chain out { type filter hook output priority 0; meta skgid 2000 tcp dport %d drop; }; }' % (c.http('s1') + 1))
if not CONTROL:
    open(offset, 'w').write(f'-{time.monotonic() - paused - .1:.2f}')
c.resume('s1')
correction.join()
assert correction.result
nft('delete table inet cut')
assert until(lambda: c.write(f'later v=1 {now}', 'g1')[0] == 204)
shown = [points[now] for points in c.export('m_v{k="0"}')[1].values()]
verdict(shown != [2], f'1 got 504, then 2 was sent and got 204; the point is {shown}, and the abandoned write left {len(c.export("m_v")[1]) - 1} other series')
