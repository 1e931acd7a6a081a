"""A store outage that begins during a split makes the range unreadable until it ends, though all its points are in memory or cached.

Promised: a split shows clients no error, and without the store only reads of uncached files fail.
Happens: the children cannot be read before they have stored a manifest. The control has the outage, but no split.
"""
import threading, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True)
write = lambda: c.write(''.join(f'm,k={k} v=1 {ms()}\n' for k in range(50)))
assert write()[0] == 204 and c.post('/admin/flush')[0] == 200 and c.export('m_v')[0] == 200
down = threading.Event()


def rule(method, path):
    if down.is_set():
        return 503
    if method == 'PUT' and path.endswith('.sealed.proof'):
        down.set()


c.proxy.rule = rule
down.set() if CONTROL else bg(c.post, '/admin/regions/0/split')
assert down.wait(20)
time.sleep(2)
status = write()[0]
answer = until(lambda: (found := c.query('count(m_v)'))[0] == 200 and found, 30)
verdict(not answer, f'a write gets {status}, and a read {answer or c.query("count(m_v)")}')
