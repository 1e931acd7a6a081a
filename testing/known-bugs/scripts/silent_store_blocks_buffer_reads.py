"""Promised: while the object store is down, only "reads of uncached files fail". No query stops the
others (P8), a read of one device runs at once, and a read stops on every node when its client leaves.

While the store does not answer, each scan that needs an uncached file blocks a thread, even after
its client has left. The first 32 give up their places in the lane of short scans; the next ones keep
theirs. From then on the node runs no read at all, so alert rules time out though all their points
are in memory.

Eight clients export one meter each, give up after 5 s and try again.
In the control the store is just as silent, but nobody asks for old data.
"""
import shutil, time
from lib import CONTROL, Cluster, bg, ms, q, req, verdict

c = Cluster(n=(3, 1, 1, 1), s3=True)
yesterday = ms() - 86_400_000
assert c.write('\n'.join(f'meter,id=m{i} kw={i} {yesterday + t * 60_000}' for i in range(200) for t in range(50)))[0] == 204
assert c.post('/admin/flush')[0] == 200
c.terminate('s1')
shutil.rmtree(c.dir + '/s1')  # an empty cache, as after a move
c.up()
now = ms()
assert c.write('\n'.join(f'meter,id=m{i} kw={i} {now}' for i in range(200)))[0] == 204
assert c.query('count(meter_kw)')[0] == 200
c.proxy.rule = lambda method, path: time.sleep(300) or 500


def read_old(i):
    while True:
        req(c.http('g1'), 'GET', '/api/v1/export?' + q(match=['meter_kw{id="m%d"}' % i]), timeout=5)
        time.sleep(1)


for i in range(0 if CONTROL else 8):
    bg(read_old, i)
end = time.monotonic() + 45
status = 200
while status == 200 and time.monotonic() < end:
    time.sleep(1)
    status, answer = c.query('meter_kw{id="m1"}', time=now / 1000 + 1, timeout='15s')
verdict(status != 200, f'a read of one buffered point got {status} {str(answer)[:120].strip()}')
