"""A few large instant queries at once break off an export whose client reads steadily at 1 MB/s, ten times the promised
least. They would all be answered without that. Control: the same queries come from Grafana, and so are not taken for rules."""
import http.client, json, random, socket, threading, time
from lib import CONTROL, Cluster, bg, ms, q, req, until, verdict

c = Cluster(n=(3, 2, 1, 1), init=['--partition-by', 'site'], opts={'g': '--query-memory 64MiB'})
SERIES, POINTS = 2000, 900
end = ms() // 1000
for first in range(0, SERIES, 500):
    rows = (dict(metric=dict(__name__='kw', site=f's{n % 50}', meter=f'm{n}'), values=[random.random() for _ in range(POINTS)],
                 timestamps=[(end - i) * 1000 for i in range(POINTS)]) for n in range(first, first + 500))
    body = '\n'.join(map(json.dumps, rows))
    assert until(lambda: c.post('/api/v1/import', body)[0] == 204)
assert c.post('/admin/flush')[0] == 200
hurry = threading.Event()


def export(format):
    connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    connection.request('GET', '/api/v1/export?' + q(match='kw', format=format))
    response, size = connection.getresponse(), 0
    assert response.status == 200
    try:
        while piece := response.read(20_000):
            size += len(piece)
            hurry.wait(.02)
    except (OSError, http.client.HTTPException):
        return f'the {format} export broke off after {size >> 20} MiB'


def query(n):
    # Not an aggregate that storage nodes can compute, so the gateway holds its input for a moment. The answer is one number.
    expression = f'max_over_time(quantile(0.9{n}, kw)[14m:1s])'
    return req(c.http('g1'), 'GET', '/api/v1/query?' + q(query=expression, time=end), headers={'User-Agent': 'Grafana/11' if CONTROL else 'curl/8'})[0]


exports = [bg(export, format) for format in ('json', 'csv', 'parquet')]
time.sleep(4)
began, statuses = time.monotonic(), []
for _ in range(3):
    for thread in [bg(query, n) for n in range(4)]:
        thread.join()
        statuses.append(thread.result)
took = time.monotonic() - began
hurry.set()
for thread in exports:
    thread.join()
broken = [thread.result for thread in exports if thread.result]
verdict(broken, f'{len(statuses)} queries got {set(statuses)} in {took:.1f} s; ' + ('; '.join(broken) or 'all exports were whole'))
