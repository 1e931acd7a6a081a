"""`skerry delete --purge` purges now and waits, and any delete is `purged` within a bound (docs/removing.md: The purge).

Each new `--purge` moves the one target of every region, and throws away the progress towards the last. So while erasures come
more often than one purge takes, none ever finishes, however small: each caller waits until the stream stops, and no delete
is `purged`. Here the store takes 0.1 s a call, one purge alone takes a few seconds, and a customer is erased every second for a minute.
The control makes the same deletes, and asks for a purge only after one of them.
"""
import time
from lib import CONTROL, Cluster, bg, ms, verdict

c = Cluster(n=(3, 2, 1, 1), s3=True)
assert c.write('\n'.join(f'meter,customer={i} kwh=1 {ms()}' for i in range(200)))[0] == 204
c.proxy.rule = lambda method, path: time.sleep(.1)


def erase(customer, purge=True):
    began = time.monotonic()
    c.delete(f'{{customer="{customer}"}}')
    status = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=200)[0] if purge else None
    return status, round(time.monotonic() - began, 1)


alone = erase(0)
stream, end = [], time.monotonic() + 65
while time.monotonic() < end and (len(stream) < 6 or stream[5].is_alive()):
    stream.append(bg(erase, len(stream) + 1, not CONTROL or len(stream) == 5))
    time.sleep(1)
starved = stream[5].is_alive()
purged = sum(delete['state'] == 'purged' for delete in c.get('/admin/deletes')) - 1
stream[5].join(60)
verdict(starved, f'(status, seconds) of one erasure alone: {alone}; of the sixth in a stream of {len(stream)}: {stream[5].result}; '
                 f'{purged} were purged while the stream lasted')
