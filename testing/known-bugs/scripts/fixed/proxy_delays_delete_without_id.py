"""A delete without an id, which a proxy holds back and then sends on a new connection, takes points written after its repeat succeeded.

Promised (docs/controller.md): a change that timed out is never made after its repeat has succeeded.
The copy cannot be told from a new request, so both must be refused. --control gives the delete a request_id.
"""
import socket
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
path = '/api/v1/admin/tsdb/delete_series?match[]=m_v' + ('&request_id=ticket-1' if CONTROL else '')
now = ms()
assert c.write(f'm v=1 {now}')[0] == 204

with socket.create_server(('127.0.0.1', 0)) as proxy:
    with socket.create_connection(proxy.getsockname()) as client:
        client.sendall(f'POST {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n'.encode())
    with proxy.accept()[0] as held:
        request = held.makefile('rb').read()

assert c.post(path)[0] == 204
assert c.write(f'm v=2 {now}')[0] == 204
with socket.create_connection(('127.0.0.1', c.http('g1'))) as late:
    late.sendall(request)
    answer = late.makefile('rb').readline().decode().strip()
status, left = c.export('m_v')
assert status == 200
verdict(not left, f'the late copy got {answer}, and {len(left)} of 1 rewritten points are left')
