"""With default settings, one storage node's death during a store outage stops every shuffled write until the store is back.

Promised: writes go on without the store until buffers fill, no one machine stops the others (P8), and writes never wait for a replay.
Happens: the other node needs a manifest before it may log a flushed region's writes. In the control the node does not die.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), s3=True)
write = lambda: c.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(50)))
assert write()[0] == 204 and c.post('/admin/flush')[0] == 200
c.proxy.rule = lambda method, path: 503
if not CONTROL:
    c.kill(c.regions()[0]['leader'])
answers = []
taken = until(lambda: answers.append(write()) or answers[-1][0] == 204, 45)
verdict(not taken, f'the last of {len(answers)} writes in up to 45 s gets {answers[-1]}')
