"""An export that nothing disturbs arrives whole (docs/querying.md).

A client of HTTP/1.0 with keep-alive pipelines two requests behind an export, the second while it reads. The gateway closes with that request
unread, which resets the connection and destroys the megabytes of the finished export that were still in its socket.

--control: the last request is not sent.
"""
import os, socket, time
from lib import CONTROL, Cluster, ms, q, req, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
for k in range(15):
    assert until(lambda: c.write('\n'.join(f'm,id={i} v="{os.urandom(500).hex()}" {ms() - 60_000 * k}' for i in range(1000)))[0] == 204)
path = '/api/v1/export?' + q(match='m_v')
whole = len(req(c.http('g1'), 'GET', path)[1])
ask = lambda path, connection: f'GET {path} HTTP/1.0\r\nHost: 127.0.0.1\r\nConnection: {connection}\r\n\r\n'.encode()
client = socket.socket()
client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
client.settimeout(60)
client.connect(('127.0.0.1', c.http('g1')))
client.sendall(ask(path, 'keep-alive') + ask('/ready', 'close' if CONTROL else 'keep-alive'))
got, end = len(client.recv(65536)), 'an orderly end'
if not CONTROL:
    client.sendall(ask('/ready', 'close'))
try:
    while part := client.recv(65536):
        got += len(part)
        time.sleep(.002)  # a client that is slower than the gateway
except ConnectionResetError:
    end = 'a reset'
verdict(got < whole, f'{got} bytes of an export of {whole}, then {end}')
