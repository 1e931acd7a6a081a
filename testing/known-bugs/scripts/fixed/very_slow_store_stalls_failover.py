"""One of two storage nodes dies beside a store that takes 6 s for every call, and serves any number at once.

Reads must work again within 90 s. In the control a call takes 3 s.
"""
import time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=64, s3=True, opts=dict(c='--balance off'))
at = ms()
assert c.write(''.join(f'volts,meter=m{i} v=1 {at}\n' for i in range(5000)))[0] == 204
assert c.post('/admin/flush', timeout=120)[0] < 300
calls = []


def store(method, path):
    calls.append(path)
    time.sleep(3 if CONTROL else 6)


c.proxy.rule = store
time.sleep(8)
c.kill('s2')
began = time.monotonic()
answer = until(lambda: (found := c.query('count(last_over_time(volts_v[1m]))', time=at / 1000, timeout='15s'))[0] == 200 and found[1], 90, 1)
assert not answer or answer['data']['result'][0]['value'][1] == '5000', answer
verdict(not answer, f'reads {"work" if answer else "still fail"} after {time.monotonic() - began:.0f} s and {len(calls)} calls')
