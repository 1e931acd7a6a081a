"""A storage node's death fails /api/v1/series and spilled queries that were under way, though its regions are readable
again within a second or two. Control: no node is killed."""
import threading, time
from lib import CONTROL, Cluster, bg, ms, q, req, until, verdict

c = Cluster(n=(3, 2, 1, 2), regions=2, init=['--partition-by', 'site'], opts={'g2': '--query-memory 64MiB', 'c': '--balance off'})
METERS = 60_000
at = ms() // 60_000 * 60 - 600
for first in range(0, METERS, 10_000):
    body = '\n'.join(f'meter,site=s{m % 100},meter=m{m} kw=1 {at * 1000}' for m in range(first, first + 10_000))
    assert until(lambda: c.write(body)[0] == 204)
assert c.post('/admin/flush')[0] == 200


def series():
    status, text = req(c.http('g1'), 'GET', '/api/v1/series?' + q(match='meter_kw'))
    return status, text.count('"meter_kw"') == METERS if status == 200 else text


def query(gateway, step):
    status, answer = c.query('count_values("kw", meter_kw)', gateway, start=at, end=at + 240, step=step, nocache=1)
    return status, {v for _, v in answer['data']['result'][0]['values']} == {str(METERS)} if status == 200 else answer


reads = {'series': series, 'spilled query': lambda: query('g2', 2), 'query in memory': lambda: query('g1', 10)}
assert all(read() == (200, True) for read in reads.values())
failures, done, stop = {}, [], threading.Event()


def repeat(name):
    while not stop.is_set():
        began = time.monotonic()
        status, outcome = reads[name]()
        done.append(name)
        if outcome is not True:
            failures[name] = f'{name}: {status} after {time.monotonic() - began:.0f} s, {str(outcome).strip()[-110:]}'


threads = [bg(repeat, name) for name in reads]
gaps = []
for attempt in range(2 if CONTROL else 5):
    time.sleep(1)
    victim = c.regions()[0]['leader']
    if not CONTROL:
        c.kill(victim)
    began = time.monotonic()
    assert until(lambda: c.query('count(meter_kw)', time=at)[0] == 200)
    gaps.append(time.monotonic() - began)
    assert gaps[-1] < 12, 'the failover itself was slow'
    mark = len(done)
    assert until(lambda: set(done[mark:]) == set(reads))
    if len(failures) > 1:
        break
    c.up()
stop.set()
for thread in threads:
    thread.join()
verdict(failures, f'regions were readable again within {max(gaps):.1f} s; ' + ('; '.join(failures.values()) or f'all {len(done)} reads were answered'))
