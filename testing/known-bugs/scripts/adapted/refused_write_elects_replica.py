"""A write that gets 503 still elects its replica, so the other replica's samples get 204 and nothing is stored of either.

Promised: a refused write leaves no trace (P4), P1 holds for one copy of a pair's sample, and a standby takes over once it is
two timestamps and 12 s ahead of the last that is *stored* (docs/writing.md, HA pairs).

Here the two replicas have a token each, and a's is over its limit on points, so each of its writes gets 503 and "nothing was stored".
It goes on with its next scrape, as vmagent's parallel queues and OpenTelemetry's exporters do, and dies before any is accepted. The
gateway has counted every refused write as stored. All that b sent meanwhile got 204, and is gone.

--control: a does not send the writes that would be refused.
"""
import time
from lib import CONTROL, DATA, Cluster, ms, until, verdict

STEP, SCRAPES = 15_000, 20
A, B, ADMIN = 'a' * 24, 'b' * 24, 'c' * 24
open(DATA + '/tokens', 'w').write(f'write {A} name=a\nwrite {B} name=b\nadmin {ADMIN}\n')
c = Cluster(init=['--replica-label', 'replica', '--replica-interval', '1m'], opts={'g': f'--tokens-file {DATA}/tokens'}, start=False)
c.headers = {'Authorization': 'Bearer ' + ADMIN}
c.up()
t0 = (ms() - 3_600_000) // STEP * STEP


def write(token, lines):
    return c.post('/write?precision=ms', lines, headers={'Authorization': 'Bearer ' + token})[0]


def scrape(replica, n):
    at = t0 + n * STEP + (0 if replica == 'a' else 7000)
    return write(A if replica == 'a' else B, f'meter,cluster=east,job=meters,instance=m1,replica={replica} kwh={n} {at}')


assert (scrape('a', 0), scrape('b', 0)) == (204, 204)
assert c.post('/admin/limits?name=a&points_per_second=10')[0] // 100 == 2
assert until(lambda: write(A, '\n'.join(f'other v=1 {t0 + n}' for n in range(2000))) == 503, 20), 'the limit never applied'

for n in range(1, SCRAPES + 1):
    if not CONTROL:
        assert scrape('a', n) == 503
    assert scrape('b', n) == 204
    time.sleep(.1)
for n in range(SCRAPES + 1, SCRAPES + 5):  # a is dead
    assert scrape('b', n) == 204
    time.sleep(.6)
time.sleep(3)  # for the kept samples

status, series = c.export('meter_kwh')
assert status == 200 and len(series) == 1, series
missing = sorted(set(range(SCRAPES + 5)) - set(next(iter(series.values())).values()))
verdict(len(missing) > 1, f'{len(missing)} of the {SCRAPES + 5} scrapes for which b got 204 are stored from neither replica: {missing}')
