"""A graceful stop of a storage node breaks an export that is under way, so every rolling restart does.

Promised: moves, splits and SIGTERM give no client error, and an export has no time limit while it is read at 100 KiB/s.
Happens: the region moves to the other node, but the export ends short. It is read at 1 MiB/s until the node has stopped.
"""
import http.client, json, os, signal, time
from lib import CONTROL, Cluster, ms, q, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1)
now = ms()
for part in range(80):
    assert c.write(''.join(f'm,k={part}-{k % 10} v="{os.urandom(500).hex()}" {now - k}\n' for k in range(1000)))[0] == 204
assert c.post('/admin/flush')[0] == 200
leader = c.regions()[0]['leader']
connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60)
connection.request('GET', '/api/v1/export?' + q(match='m_v'))
response = connection.getresponse()
body, error = bytearray(response.read(100_000)), None
if not CONTROL:
    c.signal(leader, signal.SIGTERM)
try:
    while chunk := response.read(100_000):
        body += chunk
        time.sleep(.1 if c.alive(leader) and not CONTROL else 0)
    points = sum(len(json.loads(line)['timestamps']) for line in body.splitlines())
except (OSError, http.client.HTTPException, ValueError, KeyError) as e:
    points, error = None, repr(e)[:80]
verdict(points != 80_000, f'{len(body) >> 20} MiB were read, with {points} of 80,000 points; error: {error}')
