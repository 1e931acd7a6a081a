"""When most nodes fall silent together, the controller waits five failure timeouts (docs/controller.md: Failover).

The wait ends for all as soon as a third are heard again. Every other node stalls for 3 s of the 5 that are allowed, and they go on
within half a second of each other, one storage node last. It is given up, and its regions fail over.
The control stalls them for 0.2 s in all.
"""
import time
from lib import CONTROL, Cluster, until, verdict

c = Cluster()
order = ['s1', 'l1', 'l2', 'l3', 'g1', 's2']
placed = lambda: {r['id']: (r['leader'], r['epoch']) for r in c.regions()}
assert c.write('meter,site=north voltage=230.4')[0] == 204
first, before = placed(), len(c.log('c1'))
said = lambda: [line.split('Roster: ')[1] for line in c.log('c1')[before:].splitlines() if ' is down: ' in line]
for id in order:
    c.pause(id)
began = time.monotonic()
early = until(said, .1 if CONTROL else 3)
for id in order:
    c.resume(id)
    time.sleep(.02 if CONTROL else .09)
silence = time.monotonic() - began
assert not early and silence < 5, (early, silence)
until(said, 2)
c.up()
changed = sum(first[id] != now for id, now in placed().items())
verdict(bool(said()), f'all were back within {silence:.1f} s, the controller has said {said()}, and {changed} of {len(first)} regions have a new leader or epoch')
