"""A voter that does not answer is demoted, and if a second then dies, a spare stands in and writes resume within seconds. P8: no slow machine stops the others.

One follower's incoming link falls to 10 Mbit/s, under a plain load of 16 MB/s. It falls ever further behind, but its connection is busy, so it stays
a voter. Ten seconds later the other follower dies. The topic can commit nothing until the slow one has caught up, and the spare is not used.
With SKERRY_BIN at 0.5.0 the slow one is demoted, the spare stands in, and every write gets 204.

--control: the slow follower is frozen altogether. Needs tc (htb), nft and ss.
"""
import os, subprocess, time
from lib import CONTROL, Cluster, bg, ms, verdict
import collections

c = Cluster(n=(4, 2, 1, 1), opts={'c': '--balance off'})
statuses, acknowledged = collections.Counter(), []


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def small_writes():
    while True:
        status = c.write('\n'.join(f'plain,k={key} v=1 {ms()}' for key in range(20)))[0]
        statuses[status] += 1
        if status == 204:
            acknowledged.append(time.monotonic())
        time.sleep(.1)


def load():
    while True:
        due = time.monotonic() + .5
        statuses[c.write('\n'.join(f'event,k={i % 20} text="{os.urandom(500).hex()}" {ms() + i}' for i in range(500)))[0]] += 1
        time.sleep(max(0, due - time.monotonic()))


sh('ip link set lo mtu 1500')
bg(small_writes)
time.sleep(4)
leader = c.get('/admin/topics')[0]['leader']
slow, other = (id for id in ('l1', 'l2', 'l3') if id != leader)
ports = {line.split()[3].rsplit(':', 1)[1] for line in sh('ss -tnpH').splitlines() if f'pid={c.p[slow].pid},' in line} - {str(c.http(slow))}
sh('tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 1500 && '
   'tc qdisc add dev lo parent 1:1 bfifo limit 64k && nft add table ip t && nft add chain ip t o "{ type filter hook output priority 0; }" && '
   'nft add rule ip t o tcp dport "{ %s }" meta priority set 1:1' % ','.join(ports | {str(c.http(slow) + 1)}))
if CONTROL:
    c.pause(slow)
for _ in range(16):
    bg(load)
time.sleep(10)
demoted = f'learner=Optional[{slow}]' in c.log(leader)
c.kill(other)
began = time.monotonic()
time.sleep(25)
moments = [began, *(moment for moment in acknowledged if moment > began), time.monotonic()]
pause = max(b - a for a, b in zip(moments, moments[1:]))
verdict(pause > 10, f'{slow} was demoted: {demoted}; after {other} died, small writes paused for {pause:.0f} s of 25; all writes got {dict(statuses)}; '
        f'the replicas are {c.get("/admin/topics")[0]["replicas"]}')
