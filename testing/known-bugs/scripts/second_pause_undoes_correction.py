"""An abandoned write never overwrites one that was sent 30 s after it reached the gateway, whatever is paused (docs/promises.md).

Writes lie in a paused gateway's sockets. 33 s later their corrections are acknowledged through another gateway. The first gateway runs
for a few milliseconds, stands still for another 1.5 s, and then runs on. It takes the writes that it had not yet read for new ones,
and they overwrite the corrections. No clock is changed.

--control: no second pause.
"""
import time
from lib import CONTROL, Cluster, ms, verdict
import socket

POINTS = 300
c = Cluster(n=(3, 1, 1, 4))
stalled = ['g2', 'g3', 'g4']
t = ms() - 3600_000


def send(connection, line):
    connection.sendall(f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(line)}\r\n\r\n{line}'.encode())


held = {g: [socket.create_connection(('127.0.0.1', c.http(g))) for _ in range(POINTS)] for g in stalled}  # they stay open, as behind a proxy
for g in stalled:
    for i, connection in enumerate(held[g]):
        send(connection, f'm,via={g} v=0 {t + i}')
    assert all(b' 204 ' in connection.recv(4096) for connection in held[g])
for g in stalled:
    c.pause(g)
time.sleep(.2)
for g in stalled:
    for i, connection in enumerate(held[g]):
        send(connection, f'm,via={g} v=1 {t + i}')
time.sleep(33)
assert c.write('\n'.join(f'm,via={g} v=2 {t + i}' for g in stalled for i in range(POINTS)))[0] == 204

for g, runs in zip(stalled, (.002, .005, .015)):
    c.resume(g)
    if not CONTROL:
        time.sleep(runs)
        c.pause(g)
        time.sleep(1.5)
        c.resume(g)
time.sleep(8)
status, series = c.export('m_v')
assert status == 200 and [len(points) for points in series.values()] == [POINTS] * 3, (status, series)
undone = {key.split('=')[-1]: sum(value != 2 for value in points.values()) for key, points in series.items()}
verdict(any(undone.values()), f'of {POINTS} corrections for each gateway, acknowledged 33 s after the old writes reached it, these were undone: {undone}')
