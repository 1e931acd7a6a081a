"""A failover to a follower needs no store.

Followers whose tables do not fit beside the leaders' stop following. `status` says so, but after a failover in a store outage reads fail.
The control has a quarter of the label sets.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

SERIES, LIVE = 120_000 if CONTROL else 480_000, 200
c = Cluster(n=(3, 3, 1, 1), regions=18, s3=True, opts={'c': '--balance off --followers 1', 's': '--write-buffer 16MiB --heap 500MiB'})
T = ms() - 100_000


def write(lines):
    assert until(lambda: c.write(lines)[0] == 204)


def count(**parameters):
    status, answer = c.query('count(live_v) or vector(0)', time=T // 1000 + 60, **parameters)
    return int(answer['data']['result'][0]['value'][1]) if status == 200 else f'{status} {answer.strip()}'


for k in range(2):
    for first in range(0, SERIES, 10_000):
        write(''.join(f'kw,meter=m{i} v=1 {T + k * 1000}\n' for i in range(first, first + 10_000)))
assert c.post('/admin/flush')[0] == 200
time.sleep(2)
write(''.join(f'live,meter=m{i} v=1 {T + 50_000}\n' for i in range(LIVE)))
until(lambda: count(read_from='follower') == LIVE, 5, .5)
time.sleep(1)
c.proxy.rule = lambda method, path: 503
c.kill('s1')
time.sleep(3)
got = count()
verdict(got != LIVE, f'after a failover to followers in a store outage, a read of unflushed points gives {got}')
