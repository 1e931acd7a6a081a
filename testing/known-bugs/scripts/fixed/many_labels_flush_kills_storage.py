"""P4, P8: under memory pressure writes wait or are refused. One sender must not end a storage node.

One client sends 3 MiB requests, one at a time, of new series with 200 short labels (256 are allowed), to a node with --small and default budgets.
The node runs out of heap. --control sends the same labels with one value in each series that varies.
"""
from lib import CONTROL, Cluster, bg, ms, until, verdict
import random, string

c = Cluster(n=(3, 1, 1, 1), regions=4, opts={'c': '--balance off'})
names = [a + b for a in string.ascii_lowercase for b in string.ascii_lowercase if a + b != 'db'][:200]
line = 'm,' + ','.join(name + '=%s' for name in names) + f' v=1 {ms()}'
varying = 1 if CONTROL else 200


def call(function, *args):
    thread = bg(function, *args)
    until(lambda: not thread.is_alive() or not c.alive('s1'), 70, .02)


for sent in range(1, 61):
    rows = (line % (*random.randbytes(2 * varying).hex(' ', 2).split(), *['same'] * (200 - varying)) for _ in range(2000))
    call(c.write, '\n'.join(rows))
    if not c.alive('s1'):
        break
call(c.post, '/admin/flush')
verdict(not c.alive('s1'), f'after {sent} requests the storage node has exit code {c.p["s1"].poll()}: {c.log("s1").splitlines()[-1]}')
