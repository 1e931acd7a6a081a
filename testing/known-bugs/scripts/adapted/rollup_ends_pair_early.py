"""Rolling up moves the end of an HA pair's series forward, so a selector at a bucket's end loses its value.

Promised (docs/rollups.md, docs/ha-pairs.md): a plain selector is exact at a bucket's end. If the other replica has sent nothing since
a stale marker, the series ends an interval and a half after that replica's last sample. The control sends no marker.
"""
import struct
from lib import CONTROL, Cluster, ms, until, verdict

STALE, ONE = struct.pack('<Q', 0x7ff0000000000002), struct.pack('<d', 1)
c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.post('/admin/replica-label?interval=1m&name=replica')[0] == 200
end = ms() // 86_400_000 * 86_400_000 - 250 * 3_600_000


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, content):
    return varint(number << 3 | 2) + varint(len(content)) + content


def send(replica, samples):
    labels = b''.join(field(1, field(1, k) + field(2, v)) for k, v in [(b'__name__', b'up'), (b'replica', replica)])
    body = field(1, labels + b''.join(field(2, b'\x09' + value + b'\x10' + varint(t)) for t, value in samples))
    snappy = varint(len(body)) + b'\xf4' + struct.pack('<H', len(body) - 1) + body
    assert c.post('/api/v1/write', snappy, headers={'Content-Encoding': 'snappy', 'Content-Type': 'application/x-protobuf'})[0] == 204


def read():
    answer = c.query('up', time=end // 1000)[1]
    return [row['value'][1] for row in answer['data']['result']], answer.get('warnings')


send(b'a', [(end - 2000 - i * 15_000, ONE) for i in range(40, 0, -1)] + ([] if CONTROL else [(end - 2000, STALE)]))
send(b'b', [(end + 3000 - i * 15_000, ONE) for i in range(40, 0, -1)])
assert c.post('/admin/flush')[0] == 200
raw = read()[0]
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
assert until(lambda: sum(map(len, c.export('up', rollups='last')[1].values())) < 9, 100, 1), 'nothing was rolled up'
rolled, warnings = read()
verdict(rolled != raw and not warnings, f"at the bucket's end raw points gave {raw}, and rollups give {rolled} with warnings {warnings}")
