"""No one request stops the others, and beside a bad neighbour no write fails and no client pauses for 10 s.

What one storage node sends is shaped to 80 Mbit/s, and nothing is lost. The links between log nodes are fast, so no election is held. One legal
request of 30 MB needs 3 s of that link. The storage node takes the wait for a loss, and queues the entry again and again behind the copy that is
still on the wire. The log stores every copy, and small writes to other regions wait behind them all, or get 503.

--control: the same lines in 29 requests. Needs tc (htb) and nft.
"""
import os, subprocess, time
from lib import CONTROL, Cluster, ENV, bg, ms, req, verdict
import collections, lib

GROUP = 2001


class Marked(Cluster):
    """The storage node runs in a group of its own, by which its packets are known."""

    def start(self, id):
        self.p[id] = subprocess.Popen(self.command(id), stdout=open(f'{self.dir}/logs/{id}.log', 'a'), stderr=subprocess.STDOUT, stdin=subprocess.DEVNULL,
                                      env=ENV, start_new_session=True, group=GROUP if id == 's1' else None)
        lib._started.append(self.p[id])


ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Marked(n=(3, 1, 1, 1), regions=8, small=False, opts=dict(c='--small'))
subprocess.run(' && '.join(['tc qdisc add dev lo root handle 1: htb', 'nft add table ip t', 'nft add chain ip t o "{ type filter hook output priority 0; }"',
                            'tc class add dev lo parent 1: classid 1:1 htb rate 80mbit burst 256k cburst 256k quantum 65536',
                            f'nft add rule ip t o meta skgid {GROUP} meta priority set 1:1']), shell=True, check=True)
small = []


def write(key):
    while True:
        status = c.write(f'plain,k={key} v=1 {ms()}')[0]
        small.append((key, time.monotonic(), status))
        time.sleep(.1)


def sent():
    return sum(float(line.split()[-1]) for line in req(c.http('s1'), 'GET', '/metrics')[1].splitlines() if line.startswith('skerry_network_sent_bytes_total'))


leaders = lambda: sum(c.log(id).count(' leading topic 0 in term') for id in ('l1', 'l2', 'l3'))
for key in range(8):
    bg(write, key)
time.sleep(4)
assert {status for _, _, status in small} == {204}
lines = [f'event,k=a text="{os.urandom(500).hex()}" {1700000000000 + 1000 * line}' for line in range(29000)]
each = 1000 if CONTROL else len(lines)
sent_before, leaders_before = sent(), leaders()
answers = {c.write('\n'.join(lines[first:first + each]))[0] for first in range(0, len(lines), each)}
time.sleep(25)
print('new log leaders meanwhile:', leaders() - leaders_before)

copies, pause = (sent() - sent_before) / 29e6, 0
for key in range(8):
    times = [at for writer, at, status in small if writer == key and status == 204] + [time.monotonic()]
    pause = max(pause, *(later - earlier for earlier, later in zip(times, times[1:])))
statuses = collections.Counter(status for _, _, status in small)
verdict(copies > 2.5 and (pause > 10 or set(statuses) != {204}),
        f'the backfill got {answers}, and was sent to the log {copies:.1f} times; small writers paused for up to {pause:.1f} s, and got {dict(statuses)}')
