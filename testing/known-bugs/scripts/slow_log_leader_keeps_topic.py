"""No one machine, dead or slow, stops the others. A slow log leader is set aside within 10 s, without errors.

One log node's outgoing link falls to 10 Mbit/s. It leads the topic, and the other two log nodes are well. The load is plain: 16 senders of 500 KB,
twice a second. The followers see a busy connection and never stand, and the controller does not set the node aside. Every write to the topic
waits for the slow link, and gets 503 or 504. With SKERRY_BIN at 0.5.0 a follower takes over in a second, and every write gets 204.

--control: the slow link is a follower's. Needs tc (htb), nft and ss.
"""
import os, subprocess, time
from lib import CONTROL, Cluster, bg, ms, verdict
import collections

c = Cluster(opts={'c': '--balance off'})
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
slow = next(id for id in ('l1', 'l2', 'l3') if (id == leader) != CONTROL)
ports = {line.split()[3].rsplit(':', 1)[1] for line in sh('ss -tnpH').splitlines() if f'pid={c.p[slow].pid},' in line} - {str(c.http(slow))}
sh('tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 10mbit quantum 1500 && '
   'tc qdisc add dev lo parent 1:1 bfifo limit 64k && nft add table ip t && nft add chain ip t o "{ type filter hook output priority 0; }" && '
   'nft add rule ip t o tcp sport "{ %s }" meta priority set 1:1' % ','.join(ports | {str(c.http(slow) + 1)}))
began = time.monotonic()
for _ in range(16):
    bg(load)
time.sleep(30)
moments = [began, *(moment for moment in acknowledged if moment > began), time.monotonic()]
pause = max(b - a for a, b in zip(moments, moments[1:]))
verdict(pause > 10, f'{slow} is slow; small writes paused for {pause:.0f} s of 30; all writes got '
        f'{dict(statuses)}; the leader was {leader} and is {c.get("/admin/topics")[0]["leader"]}')
