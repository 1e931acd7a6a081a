"""A client's resend is a new write. It replaces a correction of its own revision and brings back a deleted point, but stores no point twice and changes no other.

A batch of three readings is stored. The first is corrected in a revision, the second without one, and the third deleted. Then the batch comes again, through another gateway.
Another batch first meets a gateway that is down, so that only its resend is stored, after its correction.
--control: neither comes again.
"""
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 2), regions=1)
t0 = ms() // 1000 * 1000 - 60_000
batch = '\n'.join(f'meter kwh={n} {t0 + 1000 * n}' for n in (1, 2, 3))
assert until(lambda: c.write(batch)[0] == 204, 30)
assert c.write(f'meter kwh=20 {t0 + 2000}\nmeter kwh=4 {t0 + 4000}')[0] == 204
assert c.post('/write?precision=ms&revision=1', f'meter kwh=10 {t0 + 1000}')[0] == 204
assert c.delete('meter_kwh', t0 // 1000 + 3, t0 // 1000 + 3)[0] == 204
assert CONTROL or c.write(batch, 'g2')[0] == 204
c.kill('g2')
unsent = f'meter kwh=5 {t0 + 5000}'
assert c.write(unsent, 'g2')[0] == -1 and c.write(f'meter kwh=50 {t0 + 5000}')[0] == 204
assert CONTROL or c.write(unsent)[0] == 204
[stored] = c.export('meter_kwh')[1].values()
expected = {1: 10, 2: 20, 4: 4, 5: 50} if CONTROL else {1: 10, 2: 2, 3: 3, 4: 4, 5: 5}
verdict(stored != {t0 + 1000 * n: value for n, value in expected.items()}, f'the series has {list(stored.values())}')
