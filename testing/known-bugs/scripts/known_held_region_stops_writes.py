"""One held region stops every write that has a row for it, which under shuffled traffic is every write.

Promised: no one region stops the others (P8), and a held region's writes are logged.
Happens: region 0's leaders are killed as they open it, until it is held for long. Its leader then takes only a quarter of a write buffer,
since it does not flush, and requests for all regions get 503 until the hold ends. The control kills nobody.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict
import random

c = Cluster(n=(3, 3, 1, 1), opts=dict(s='--write-buffer 16MiB', c='--balance off'))
batch = lambda rows: ''.join(f'm,k={k} v={random.random()},w={random.random()} {ms()}\n' for k in range(rows))
assert c.write(batch(100))[0] == 204
state = lambda: (c.regions() or [{}])[0]
kills, held_since = 0, time.monotonic()
while not CONTROL and time.monotonic() - held_since < 25 and kills < 12:
    region = state()
    if region.get('state') == 'active' and c.ready(region['leader']):
        c.kill(region['leader'])
        c.start(region['leader'])
        kills, held_since = kills + 1, time.monotonic()
        until(lambda: state().get('epoch', 0) > region['epoch'], 20, .02)
    time.sleep(.02)
print(kills, 'kills;', [(r['id'], r['state'], r['leader']) for r in c.regions()])
answers = []
while len(answers) < 400 and [a[0] for a in answers[-4:]].count(204) == len(answers[-4:]) or 0 < sum(a[0] != 204 for a in answers[-4:]) < 4:
    answers.append(c.write(batch(5000)))
verdict(answers[-1][0] != 204, f'after {kills} kills the regions are {[r["state"] for r in c.regions()]}; {sum(a[0] == 204 for a in answers)} '
        f'writes were taken, and the last gets {answers[-1]}')
