"""A single quick agent takes over from an HA pair, and the pair's last samples and stale marker arrive late.
A panel that was cached meanwhile must then agree with `nocache=1`. The control does not ask it beforehand."""
import struct
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.post('/admin/replica-label?interval=1m&name=replica')[0] == 200
STALE, T = struct.pack('<Q', 0x7FF0000000000002), ms() // 60000 * 60 - 7200


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, body):
    return varint(number << 3 | 2) + varint(len(body)) + body


def remote_write(labels, seconds, stale_at=None):
    samples = [(t, struct.pack('<d', 1)) for t in seconds] + [(stale_at, STALE)] * bool(stale_at)
    body = field(1, b''.join(field(1, field(1, k.encode()) + field(2, v.encode())) for k, v in sorted({'__name__': 'up', **labels}.items()))
                 + b''.join(field(2, b'\x09' + value + b'\x10' + varint(t * 1000)) for t, value in samples))
    snappy = varint(len(body)) + b'\xf8' + (len(body) - 1).to_bytes(3, 'little') + body
    assert c.post('/api/v1/write', snappy, headers={'Content-Encoding': 'snappy', 'Content-Type': 'application/x-protobuf'})[0] == 204


def panel(**more):
    status, answer = c.query('sum(up)', start=T + 85, end=T + 265, step=60, lookback_delta='1m', **more)
    assert status == 200, answer
    return [value for _, value in answer['data']['result'][0]['values']]


for i in range(100):
    remote_write({'instance': f'i{i}'}, range(T + 30, T + 600, 15))
if not CONTROL:
    assert panel() == panel() == ['100'] * 4
remote_write({'instance': 'i0', 'replica': 'a'}, range(T - 360, T, 60), stale_at=T)
remote_write({'instance': 'i0', 'replica': 'b'}, range(T - 370, T, 60))
cached, plain = panel(), panel(nocache=1)
verdict(cached != plain, f'the cache gives {cached}, and nocache=1 gives {plain}')
