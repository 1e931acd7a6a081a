"""SIGTERM to a storage node breaks a slow export if the rest of a region does not fit in the gateway's temporary space.

That space is four times --query-memory, so 64 MiB here, and the region has 150 MiB. The control stops no node.
"""
import http.client, json, os, signal, time
from lib import CONTROL, Cluster, ms, q, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, opts={'g': '--query-memory 16MiB'})
now = ms()
for part in range(160):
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
verdict(points != 160_000, f'{len(body) >> 20} MiB were read, with {points} of 160,000 points; error: {error}')
