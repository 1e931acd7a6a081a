"""A write never overwrites one that was sent 30 s after it reached the gateway. Its "deadlines include its wait in a paused gateway,
or behind requests on its connection" (docs/promises.md). A delete that a pause held up for over 5 s gets 503 (docs/controller.md).

A write and a delete lie in a paused gateway's sockets, each pipelined behind a query. 33 s later, through another gateway, the write is corrected
and the delete's series gets a new point. The first gateway wakes, and the queries take 1.5 s. That ends the second in which it distrusts
what it reads, so the write and the delete count as 1.5 s old, and both take effect.

--control: the queries are quick.
"""
import time
from lib import CONTROL, Cluster, ms, q, verdict
import re, socket

c = Cluster(n=(3, 1, 1, 2))
t = ms() - 60_000
assert c.write('\n'.join([f'm v=0 {t}', f'd v=0 {t}'] + [f'meter,id=m{i} kw=1 {t}' for i in range(5000)]))[0] == 204
request = lambda path, body='': f'POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode()
query = request('/api/v1/query?' + q(query='1' if CONTROL else 'count(max_over_time((meter_kw < 2e9)[6d:1s]))', timeout='1500ms'))
late = [request('/write?precision=ms', f'm v=1 {t}'), request('/api/v1/admin/tsdb/delete_series?' + q(match='d_v'))]
held = [socket.create_connection(('127.0.0.1', c.http('g1'))) for _ in late]  # they stay open, as behind a proxy
for connection in held:
    connection.sendall(query)
    connection.recv(4096)
time.sleep(1)
c.pause('g1')
time.sleep(.2)
for connection, second in zip(held, late):
    connection.sendall(query + second)
time.sleep(33)
now = ms()
assert c.write(f'm v=2 {t}\nd v=2 {now}', 'g2')[0] == 204
c.resume('g1')
time.sleep(10)
answers = [re.findall(r'HTTP/1.1 (\d+)', connection.recv(1 << 16).decode()) for connection in held]
value, kept = c.export('m_v', 'g2')[1]['__name__=m_v'][t], now in c.export('d_v', 'g2')[1].get('__name__=d_v', {})
verdict(value != 2 or not kept, f'the point corrected to 2 is {value}; the point written 33 s after the delete is {"kept" if kept else "gone"}; the old connections got {answers}')
