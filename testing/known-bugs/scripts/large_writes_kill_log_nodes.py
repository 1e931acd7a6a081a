"""No sender stops the others, every queue is bounded in bytes, and a body may have 32 MiB.

Twelve clients send valid 31 MiB bodies, each for one site, as in a backfill, to a cluster of 12 topics. The log nodes
have their default heap and settings. They run out of heap and exit, which stops every write and read of the cluster.

--control: the same lines in bodies of 1 MiB.
"""
import time
from lib import CONTROL, Cluster, bg, ms, until, verdict
import collections, random

SENDERS, SITES, LINES = 12, 24, 540
c = Cluster(n=(3, 4, 1, 4), regions=12, small=False, init=['--partition-by', 'site', '--topics', '12'],
            opts=dict(c='--small', s='--small', g='--small'))
t = ms() - 86400_000
lines = LINES // 31 if CONTROL else LINES
bodies = [b''.join(b'event,site=s%d text="%s" %d\n' % (site, b'x' * 60_000, t + i) for i in range(lines)) for site in range(SITES)]
statuses, stop = collections.Counter(), False


def send(gateway):
    while not stop:
        statuses[c.write(random.choice(bodies), gateway)[0]] += 1


def dead():
    return [id for id in c.ids if id[0] == 'l' and not c.alive(id)]


began = time.time()
for i in range(SENDERS):
    bg(send, f'g{i % 4 + 1}')
until(lambda: len(dead()) >= 2 or statuses[204] * lines >= 100 * LINES, 40)
stop = True
time.sleep(2)
for id in dead():
    print(id, 'exit', c.p[id].returncode, c.log(id).splitlines()[-1])
verdict(dead(), f'{len(dead())} of 3 log nodes died within {time.time() - began:.0f} s; statuses {dict(statuses)}')
