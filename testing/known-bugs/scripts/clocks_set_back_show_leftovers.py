"""When the nodes' clocks step back for a few seconds, the leftovers of expired data show as if they were whole, with no warning, and stay after the clocks are right.

Promised: clock jumps are tolerated (docs/promises.md); reads hide expired points; no partial answers.
Happens: the retention clock follows the median back, and keeps that lag. The cutoff falls as in a lengthening, but no lapse is recorded. A sum gives 100 for 200.
The control leaves the clocks alone. Needs libfaketime.
"""
import glob, os, time
from lib import CONTROL, DATA, Cluster, ms, until, verdict

def clocks(offset):
    open(DATA + '/next', 'w').write(offset)
    os.replace(DATA + '/next', DATA + '/offset')
clocks('+0')
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'), start=False)
for id in c.ids:
    c.env_of[id] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=DATA + '/offset', FAKETIME_CACHE_DURATION='1',
                        FAKETIME_DONT_FAKE_MONOTONIC='1', FAKETIME_FORCE_MONOTONIC_FIX='0')
c.up()
now = ms()
old = now - 7_200_000
assert c.write(''.join(f'm,k=a v=1 {old + i}\n' for i in range(100)))[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.write(''.join(f'm,k=b v=1 {t}\n' for t in [old + i for i in range(100)] + [now - i for i in range(1000)]))[0] == 204 and c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=1h&grace=1s&confirm=true')[0] == 200
assert until(lambda: len(os.listdir(c.store + '/regions/0')) < 2, 90)
if not CONTROL:
    clocks('-2h')
time.sleep(6)
clocks('+0')
time.sleep(6)
status, answer = c.query('sum(sum_over_time(m_v[1h]))', time=old / 1000 + 60)
assert status == 200, answer
verdict(bool(answer['data']['result']), f'200 units were written in that hour; the query gives {answer}')
