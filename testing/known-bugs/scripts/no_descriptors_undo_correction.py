"""A write never overwrites one that was sent 30 s after it reached the gateway, and its deadlines include its wait in a paused gateway (docs/promises.md).

A gateway that may open 1,024 files is paused. 1,500 small writes reach it, each on a new connection. 31 s later all are corrected through another gateway.
The first wakes and runs out of descriptors. Its acceptor rests for a second, which its sweep takes for an empty queue. The clients that it has refused
leave, it accepts the rest, takes them for new, and they undo their corrections.

--control: the gateway may open 4,096 files.
"""
import collections, resource, socket, time
from lib import CONTROL, Cluster, ms, spawn, verdict

WRITES, FILES = 1500, 4096 if CONTROL else 1024
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(n=(3, 1, 1, 2), start=False)
c.p['g1'] = spawn(['prlimit', f'--nofile={FILES}'] + c.command('g1'), f'{c.dir}/logs/g1.log')
c.up()
t = ms() - 3600_000
assert c.write(f'warm v=1 {t}')[0] == 204

c.pause('g1')
time.sleep(.2)
held = [socket.create_connection(('127.0.0.1', c.http('g1')), 60) for _ in range(WRITES)]
for i, connection in enumerate(held):
    body = f'm,i={i} v=1 {t}'
    connection.sendall(f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode())
time.sleep(31)
assert c.write('\n'.join(f'm,i={i} v=2 {t}' for i in range(WRITES)), 'g2')[0] == 204

c.resume('g1')
answers = collections.Counter()
for connection in held:
    answers[connection.recv(4096)[9:12].decode()] += 1
    connection.close()
status, series = c.export('m_v', 'g2')
assert status == 200 and len(series) == WRITES, status
undone = sum(points[t] != 2 for points in series.values())
verdict(undone > 0, f'{undone} of {WRITES} corrections, acknowledged 31 s after the old writes reached the gateway, were undone. It answered {dict(answers)}')
