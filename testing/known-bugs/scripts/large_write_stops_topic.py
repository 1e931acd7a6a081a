"""No one request stops the others. P6: late messages cost time only.

The links between nodes carry 100 Mbit/s each way, and lose nothing. One legal request of 30 MB, a backfill of one device's events, becomes
one log entry. While a follower receives it, it hears nothing else from its leader, so it stands for election. The new
leader must send the same entry, and is deposed in the same way, over and over. The request gets 504, and after that every region of the topic
still takes no writes and answers no reads. With --control the same lines go over the same links in 29 requests.
Needs tc (htb) and nft.
"""
import os, subprocess, time
from lib import CONTROL, Cluster, ENV, ms, until, verdict

ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Cluster(n=(3, 2, 1, 1), regions=4, small=False, opts={'c': '--balance off'})
commands = ['tc qdisc add dev lo root handle 1: htb', 'nft add table ip t', 'nft add chain ip t o "{ type filter hook output priority 0; }"']
for number, (id, way) in enumerate(((id, way) for id in c.ids for way in ('sport', 'dport')), 1):
    commands += [f'tc class add dev lo parent 1: classid 1:{number} htb rate 100mbit burst 256k cburst 256k quantum 65536',
                 f'nft add rule ip t o tcp {way} {c.http(id) + 1} meta priority set 1:{number}']
subprocess.run(' && '.join(commands), shell=True, check=True)


def small_write():
    return c.write('\n'.join(f'plain,k={key} v=1 {ms()}' for key in range(20)))


assert small_write()[0] == 204
lines = [f'event,k=a text="{os.urandom(500).hex()}" {1700000000000 + 1000 * line}' for line in range(29000)]
each = 1000 if CONTROL else len(lines)
answers = {c.write('\n'.join(lines[first:first + each]))[0] for first in range(0, len(lines), each)}
start = time.monotonic()
recovered = until(lambda: small_write()[0] == 204, 60, 1)
waited = time.monotonic() - start
terms = sum(c.log(id).count('leading topic 0 in term') for id in ('l1', 'l2', 'l3'))
verdict(not recovered, f'the backfill got {answers}. {waited:.0f} s after that a small write gets {small_write()[0]}, '
        f'a read gets {c.export("plain_v")[0]}, and the topic has had {terms} leaders')
