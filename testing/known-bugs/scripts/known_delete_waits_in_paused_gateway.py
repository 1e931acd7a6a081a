"""A delete that its client gave up on waits in a paused gateway's socket, and then takes points that were written long after.

Promised: pausing a process costs time, never a right answer (P6). A write that was given up cannot overwrite one sent 30 s later; a delete has no such bound.
Happens: the connection stays open, as behind a proxy. The client sees through g2 that nothing was deleted, and 35 s later writes new points.
g1 wakes and deletes them. In the control the connection is closed.
"""
import time
from lib import CONTROL, Cluster, ms, q, until, verdict
import socket

c = Cluster(n=(3, 1, 1, 2))
assert c.write(f'm v=1 {ms()}')[0] == 204
held = socket.create_connection(('127.0.0.1', c.http('g1')))
c.pause('g1')
held.sendall(f'POST /api/v1/admin/tsdb/delete_series?{q(match="m_v")} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n'.encode())
time.sleep(35)
if CONTROL:
    held.close()
assert c.export('m_v', 'g2')[1]
now = ms()
assert c.write(f'm v=2 {now}', 'g2')[0] == 204
c.resume('g1')
kept = lambda: now in c.export('m_v', 'g2')[1].get('__name__=m_v', {})
until(lambda: not kept(), 15)
verdict(not kept(), f'a point was acknowledged 35 s after the delete reached the gateway; now stored: {c.export("m_v", "g2")[1]}')
