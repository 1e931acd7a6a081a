"""A request that the network holds up is a new write when it arrives, so it can undo a correction. The point still shows once, and a later correction stands, as does one of a higher revision.

The way to g1 loses a client's packets. The client sends a reading, times out and closes the connection. It resends the reading
through g2, gets 204, and corrects it, with 204. Then TCP delivers the first copy. --control loses no packets, and the first correction stands.
"""
import subprocess, time
from lib import CONTROL, Cluster, ms, until, verdict
import socket

nft = lambda rules: subprocess.run(['nft', 'flush ruleset; table inet cut { chain in { type filter hook input priority 0; %s }; }' % rules], check=True)
c = Cluster(n=(3, 1, 1, 2), regions=1)
at = ms()
assert until(lambda: c.write(f'warm v=1 {at}')[0] == 204, 30)
# One connection was open before the loss began. Of the other, only the SYN gets through.
clients = {'open': socket.create_connection(('127.0.0.1', c.http('g1'))), 'new': socket.socket()}
time.sleep(.2)
if not CONTROL:
    nft(f'tcp dport {c.http("g1")} tcp flags & syn == 0 drop;')
clients['new'].connect(('127.0.0.1', c.http('g1')))
for kind, client in clients.items():
    body = f'm,connection={kind} v=1,revised=1 {at}'
    client.sendall(f'POST /write?precision=ms HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {len(body)}\r\n\r\n{body}'.encode())
time.sleep(35)  # the client's timeout, which is past the 30 s in which a write may still be stored
for kind, client in clients.items():
    client.close()
    for value in 1, 2:
        assert c.write(f'm,connection={kind} v={value} {at}', 'g2')[0] == 204
    assert c.post('/write?precision=ms&revision=1', f'm,connection={kind} revised=2 {at}', 'g2')[0] == 204
nft('')
stored = lambda: {key: points[at] for key, points in c.export('m_v', 'g2')[1].items()}
until(lambda: 1 in stored().values(), 5 if CONTROL else 30)
time.sleep(3)
first = c.export('m_v', 'g2')[1]
for kind in clients:
    assert c.write(f'm,connection={kind} v=3 {at}', 'g2')[0] == 204
revised = list(c.export('m_revised', 'g2')[1].values())
allowed = [{at: 2}] + ([] if CONTROL else [{at: 1}])
verdict(len(first) != 2 or any(points not in allowed for points in first.values()) or list(stored().values()) != [3, 3] or revised != [{at: 2}] * 2,
        f'after the late copy: {first}; after another correction: {stored()}; in a revision: {revised}')
