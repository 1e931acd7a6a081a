"""A gateway on a suspended machine, whose monotonic clock stands still meanwhile, writes an old value over an acknowledged correction.

Promised: an abandoned write never overwrites one that was sent 30 s after it reached the gateway. Pauses and clock jumps are tolerated.
Happens: the gateway knows of a pause only by its monotonic clock. libfaketime stands in for the suspension. In the control the clock runs on.
"""
import time
from lib import CONTROL, Cluster, DATA, ms, until, verdict
import glob, socket

offset = DATA + '/offset'
open(offset, 'w').write('+0')
c = Cluster(n=(3, 1, 1, 2), start=False)
c.env_of['g1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=offset, FAKETIME_NO_CACHE='1',
                      FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
c.up()
now = ms()
assert c.write(f'm v=0 {now}')[0] == 204
time.sleep(2)
held = socket.create_connection(('127.0.0.1', c.http('g1')))  # it stays open, as behind a proxy
c.pause('g1')
paused = time.monotonic()
line = f'm v=1 {now}'
held.sendall(f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(line)}\r\n\r\n{line}'.encode())
time.sleep(33)
assert c.write(f'm v=2 {now}', 'g2')[0] == 204
if not CONTROL:
    open(offset, 'w').write(f'-{time.monotonic() - paused - .1:.2f}')
c.resume('g1')
value = lambda: c.export('m_v', 'g2')[1]['__name__=m_v'][now]
until(lambda: value() != 2, 15)
verdict(value() != 2, f'1 was sent and given up, and 2 acknowledged 33 s later; the point is {value()}; g1 is ready: {c.ready("g1")}')
