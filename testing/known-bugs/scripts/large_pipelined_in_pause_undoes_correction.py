"""A write's "deadlines include its wait in a paused gateway, or behind requests on its connection" (docs/promises.md).

A write of 270 KB is pipelined behind a query to a paused gateway. Its head and first line lie in the gateway's socket, and its tail,
for which that has no room, in the client's. 31 s later its first line is corrected through another gateway. The first gateway wakes,
and the query takes 1.5 s. The write's age is that of its last part, so the pause is forgotten, and it undoes the correction.

--control: the query is quick.
"""
import time
from lib import CONTROL, Cluster, bg, ms, q, verdict
import re, socket

c = Cluster(n=(3, 1, 1, 2))
t = ms() - 60_000
meters = '\n'.join(f'meter,site=s{i % 50},id=meter-{i:08} kw=1.5 {t}' for i in range(5000))
assert c.write(meters)[0] == 204
request = lambda path, body='': f'POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode()
query = request('/api/v1/query?' + q(query='1' if CONTROL else 'count(max_over_time((meter_kw < 2e9)[6d:1s]))', timeout='1500ms'))
connection = socket.create_connection(('127.0.0.1', c.http('g1')))  # it stays open, as behind a proxy
connection.sendall(query)
connection.recv(4096)
c.pause('g1')
time.sleep(.2)
bg(connection.sendall, query + request('/write?precision=ms', f'm v=1 {t}\n{meters}'))
time.sleep(31)
assert c.write(f'm v=2 {t}', 'g2')[0] == 204
c.resume('g1')
time.sleep(4)
answers = re.findall(r'HTTP/1.1 (\d+)', connection.recv(1 << 16).decode())
value = c.export('m_v', 'g2')[1]['__name__=m_v'][t]
verdict(value != 2, f'the point corrected to 2 is {value}; the old connection got {answers}')
