"""A write that waits in a gateway while its machine is suspended is stored over a correction that was acknowledged 33 s later.

Promised (W10, P6): an abandoned write never overwrites one sent 30 s after it reached the gateway. Pauses and clock jumps are tolerated.
A storage node that the gateway has never heard takes over during the suspension, so no clock shows a leap. libfaketime stands in for the suspension.
In the control the gateway is only paused, and its clock runs on.
"""
import glob, socket, time
from lib import CONTROL, DATA, Cluster, ms, until, verdict

offset = DATA + '/offset'
open(offset, 'w').write('+0')
c = Cluster(n=(3, 2, 1, 2), regions=1, start=False)
c.env_of['g1'] = dict(LD_PRELOAD=glob.glob('/usr/lib/*/faketime/libfaketimeMT.so.1')[0], FAKETIME_TIMESTAMP_FILE=offset,
                      FAKETIME_NO_CACHE='1', FAKETIME_FORCE_MONOTONIC_FIX='0', NO_FAKE_STAT='1')
for id in 'l1', 'l2', 'l3', 'c1', 's1', 'g1', 'g2':
    c.start(id)
assert until(lambda: c.ready('g1') and c.ready('g2'), 120)
now = ms()
assert until(lambda: c.write(f'm v=0 {now}')[0] == 204)
c.kill('s1')
time.sleep(2)
held = socket.create_connection(('127.0.0.1', c.http('g1')), 30)  # it stays open, as behind a proxy
line = f'm v=1 {now}'
held.sendall(f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(line)}\r\n\r\n{line}'.encode())
time.sleep(.5)
c.pause('g1')
paused = time.monotonic()
c.start('s2')
time.sleep(33)
assert until(lambda: c.write(f'm v=2 {now}', 'g2')[0] == 204)
if not CONTROL:
    open(offset, 'w').write(f'-{time.monotonic() - paused - .1:.2f}')
c.resume('g1')
value = lambda: c.export('m_v', 'g2')[1]['__name__=m_v'][now]
until(lambda: value() != 2, 10)
verdict(value() != 2, f'1 was sent, and 2 acknowledged 33 s later; the point is {value()}; the first write got {held.recv(12)[9:].decode()}')
