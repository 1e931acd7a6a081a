"""No request may end a node.

With --small a gateway's budgets do not follow its heap. Unread answers beside a flood of writes then fill one of 512 MiB.
The control has the same heap without --small.
"""
import collections, socket, time
from lib import CONTROL, Cluster, bg, ms, q, spawn, until, verdict

c = Cluster(n=(3, 1, 1, 1), start=False, opts={'g': '--heap 512MiB'})
c.p['g1'] = spawn([word for word in c.command('g1') if word != '--small' or not CONTROL], c.dir + '/logs/g1.log')
c.up()
now = ms()
assert until(lambda: c.write(''.join(f'm,id={i} f=1234.56789 {now - 11_000_000}\n' for i in range(60)))[0] == 204)
panel = '/api/v1/query_range?' + q(query='m_f', start=now // 1000 - 10_990, end=now // 1000, step=1, lookback_delta='1d')
unread = [socket.socket() for _ in range(60)]
for each in unread:
    each.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    each.connect(('127.0.0.1', c.http('g1')))
    each.sendall(f'GET {panel} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n'.encode())
time.sleep(6)
body = ''.join(f'w,k={k},pad={"y" * 60} v=1 {now}\n' for k in range(40_000)).encode()
got, end = collections.Counter(), time.monotonic() + 15


def flood():
    while time.monotonic() < end and c.alive('g1'):
        got[c.write(body, timeout=10)[0]] += 1


for thread in [bg(flood) for _ in range(150)]:
    thread.join()
verdict('OutOfMemoryError' in c.log('g1'), f'the writes got {dict(got)}, and the gateway ' + ('runs' if c.alive('g1') else 'has ended'))
