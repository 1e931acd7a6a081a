"""A delete that timed out takes effect after its repeat has succeeded, and takes the points that were written since.

Promised (docs/controller.md): a change that timed out is never made after its repeat has succeeded, through whichever gateway.
Late and lost messages are tolerated.
Happens: the way to g1 loses packets for a few seconds. The client's proxy keeps its connection open, so TCP delivers the delete
afterwards. No process was paused, so the guard for that does not apply. In the control the connection is closed.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, q, until, verdict
import socket

c = Cluster(n=(3, 1, 1, 2))
assert c.write(f'm v=1 {ms()}')[0] == 204
held = socket.create_connection(('127.0.0.1', c.http('g1')))
subprocess.run(['nft', 'table inet cut { chain in { type filter hook input priority 0; tcp dport %d drop; }; }' % c.http('g1')], check=True)
held.sendall(f'POST /api/v1/admin/tsdb/delete_series?{q(match="m_v")} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n'.encode())
time.sleep(3)  # the client's timeout
if CONTROL:
    held.close()
assert c.delete('m_v', g='g2')[0] == 204
now = ms()
assert c.write(f'm v=2 {now}', 'g2')[0] == 204
subprocess.run(['nft', 'flush ruleset'], check=True)
kept = lambda: now in c.export('m_v', 'g2')[1].get('__name__=m_v', {})
until(lambda: not kept(), 20)
verdict(not kept(), f'the delete was repeated with 204, and a point then written with 204; now stored: {c.export("m_v", "g2")[1]}')
