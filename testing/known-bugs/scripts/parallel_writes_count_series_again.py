"""A write gets 400 for new series only if they do not fit in its token's limit (docs/limits.md).

Writes that are on their way together each count the same new series, and each is charged for them. vmagent sends a backlog
over several connections at once, as it does after any restart of the gateway. So 1,000 series do not fit in a limit of 1,900 an hour:
the first request takes them, and the others get 400, which an agent drops for good.

The requests below are shaped as vmagent's: remote write 1.0, one scrape of every series in each, eight at a time.
The control sends the same requests one after the other.
"""
import http.client, threading, time
from lib import CONTROL, Cluster, bg, ms, verdict
import struct

SERIES, LIMIT, QUEUES = 1000, 1900, 8
HEADERS = {'Content-Type': 'application/x-protobuf', 'Content-Encoding': 'snappy', 'X-Prometheus-Remote-Write-Version': '0.1.0'}


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def sized(field, data):
    return bytes([field << 3 | 2]) + varint(len(data)) + data


def scrape(time, metric):
    label = lambda name, value: sized(1, sized(1, name) + sized(2, value))
    sample = sized(2, b'\x09' + struct.pack('<d', 1) + b'\x10' + varint(time))
    message = b''.join(sized(1, label(b'__name__', metric) + label(b'm', b'%d' % m) + sample) for m in range(SERIES))
    return varint(len(message)) + b'\xfc' + struct.pack('<I', len(message) - 1) + message  # Snappy, as one literal


def send(body, together):
    """As an agent: it repeats a 5xx, and drops what gets 400."""
    connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60)
    connection.request('POST', '/api/v1/write', body[:-1], {**HEADERS, 'Content-Length': str(len(body))})
    together.wait()
    connection.send(body[-1:])
    response = connection.getresponse()
    answer = response.status, response.read().decode()
    for _ in range(30):
        if answer[0] // 100 == 5:
            time.sleep(1)
            answer = c.post('/api/v1/write', body, headers=HEADERS)
    return answer


def limit(count):
    assert c.post(f'/admin/limits?name=anonymous&new_series_per_hour={count}')[0] // 100 == 2
    time.sleep(1)


c = Cluster(n=(3, 2, 1, 1))
for _ in range(200):  # so that the gateway parses at its usual speed
    assert c.post('/api/v1/write', scrape(ms(), b'warm_up'), headers=HEADERS)[0] == 204
limit(LIMIT)
assert c.write('\n'.join(f'flood,k={k} v=1 {ms()}' for k in range(LIMIT + 1)))[0] == 400, 'the limit is not in force'
assert c.export('flood_v')[1] == {}

# It is a race, so it gets several rounds. Each has new series of its own, and a limit that is higher by as many.
for round in range(8):
    limit(LIMIT + round * SERIES)
    metric, now = f'meter{round}_kwh', ms()
    bodies = [scrape(now - 15_000 * index, metric.encode()) for index in range(QUEUES)]
    if CONTROL:
        answers = [send(body, threading.Barrier(1)) for body in bodies]
    else:
        together = threading.Barrier(QUEUES)
        senders = [bg(send, body, together) for body in bodies]
        answers = [sender.join() or sender.result for sender in senders]
    assert all(status in (204, 400) for status, _ in answers), answers
    stored = sum(map(len, c.export(metric)[1].values()))
    if stored < SERIES * QUEUES:
        break
verdict(stored < SERIES * QUEUES, f'with {SERIES} new series and room for {LIMIT}, '
        f'the answers were {sorted(status for status, _ in answers)}, and {stored} of {SERIES * QUEUES} points are stored')
