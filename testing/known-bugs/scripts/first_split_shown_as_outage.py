"""A split is never shown as an outage (CHANGELOG.md, 0.5.0), and /admin/problems says what is blocked (docs/runbook.md).

A cluster's first split makes a new log topic. While that topic starts, /admin/problems says that its writes and reads are blocked,
and the console shows a red banner, though every write is taken at once. It is a race, so up to twelve fresh clusters are tried.
The control splits nothing.
"""
import threading, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

seen, slowest, writes = [], 0, 0
for attempt in range(12):
    c = Cluster(f'c{attempt}', n=(3, 3, 1, 1))
    assert c.write(f'meter,id=0 kw=1 {ms()}')[0] == 204
    assert until(lambda: c.get('/admin/problems') == []), c.get('/admin/problems')
    done = threading.Event()

    def watch():
        while not done.wait(.01):
            seen.extend(problem['what'] for problem in c.get('/admin/problems') or [] if problem['blocking'])

    watcher = bg(watch)
    split = None if CONTROL else bg(c.post, '/admin/regions/1/split')
    end = time.monotonic() + 4
    while time.monotonic() < end:
        began = time.monotonic()
        assert c.write('\n'.join(f'meter,id={id} kw=1 {ms()}' for id in range(64)))[0] == 204
        slowest, writes = max(slowest, time.monotonic() - began), writes + 1
        time.sleep(.02)
    done.set()
    watcher.join()
    if split:
        split.join()
        assert split.result[0] == 200, split.result
    c.down()
    if seen:
        break
verdict(bool(seen), f'{writes} writes all got 204, the slowest in {slowest:.2f} s; blocking problems: {len(seen)} {seen[:1]}')
