"""A stale marker shows only if the other replica has no sample in the next interval and a half (docs/writing.md, "HA pairs").

Replica a loses a target and marks its series stale. b, which scrapes 3 s after a, misses nothing. The upgrade is finalized between the marker and
b's next sample. The series then has no value for part of an interval, for good.
--control: it is finalized before the first scrape. SKERRY_LAST_BIN is 0.5.0's launcher, which formats the cluster.
"""
import struct
import os, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'], start=False)
c.bin = BIN
c.up()
t0 = ms() // 1000 - 3600
varint = lambda n: bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)
field = lambda number, body: bytes([number << 3 | 2]) + varint(len(body)) + body


def send(replica, second, value=struct.pack('<d', 1)):
    labels = b''.join(field(1, field(1, k) + field(2, v)) for k, v in ((b'__name__', b'kw'), (b'replica', replica)))
    body = field(1, labels + field(2, b'\x09' + value + b'\x10' + varint((t0 + second) * 1000)))
    snappy = varint(len(body)) + b'\xf0' + bytes([len(body) - 1]) + body
    assert c.post('/api/v1/write', snappy, headers={'Content-Encoding': 'snappy', 'Content-Type': 'application/x-protobuf'})[0] == 204


def finalize():
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
    time.sleep(8)  # a gateway reads the level every 5 s


if CONTROL:
    finalize()
for n in range(10):
    send(b'a', 15 * n)
    send(b'b', 15 * n + 3)
send(b'a', 150, struct.pack('<Q', 0x7ff0000000000002))
finalize()
for n in range(10, 20):
    send(b'b', 15 * n + 3)
has = {round(t) - t0 for t, _ in c.query('kw', start=t0, end=t0 + 290, step=1)[1]['data']['result'][0]['values']}
missing = sorted(set(range(291)) - has)
verdict(missing, f'b sent every scrape, and the series has no value at these seconds: {missing}')
