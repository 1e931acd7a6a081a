"""A stalled write completes or fails within 30 s, and never overwrites one that was sent 30 s after it reached the gateway.

A client pipelines its writes on one connection, which the gateway supports. Two log nodes are paused for 33 s. Each write's deadlines begin only when
the one before it is answered, so the last ones lie in the gateway for the whole outage and are then stored as new. One of them overwrites a correction that was sent 32 s after it.

--control: each write has a connection of its own.
"""
import time
from lib import CONTROL, Cluster, bg, ms, verdict
import re, socket

WRITES = 30
c = Cluster(n=(3, 1, 1, 1))
t = ms() - 3600_000
assert c.write(f'm v=0 {t}')[0] == 204
connect = lambda: socket.create_connection(('127.0.0.1', c.http('g1')))
request = lambda line: f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(line)}\r\n\r\n{line}'.encode()
lines = [f'other v=1 {t + i}' for i in range(WRITES - 1)] + [f'm v=1 {t}']
connections = [connect() for _ in lines] if CONTROL else [connect()] * WRITES
c.pause('l2')
c.pause('l3')
for connection, line in zip(connections, lines):
    connection.sendall(request(line))
time.sleep(32)
connections[-1].settimeout(1)
answered = re.findall(r'HTTP/1.1 (\d+)', connections[-1].recv(1 << 20).decode())


def correct():
    while c.write(f'm v=2 {t}')[0] != 204:
        pass


correction = bg(correct)
c.resume('l2')
c.resume('l3')
correction.join(60)
assert not correction.is_alive()
time.sleep(10)
value = c.export('m_v')[1]['__name__=m_v'][t]
verdict(value != 2, f'after 32 s the last connection had the answers {answered}; 2 was then sent and acknowledged; the point is {value}')
