"""Log nodes that restart together return unaided, and a writer can do no more than write points.

A client writes an ordinary string field whose text looks like the headers of the log's own journal batches. A segment's file is
reused without being cleared, and a start searches the old bytes at its end for headers. So after the next restart every log node
takes its disk for damaged, and the cluster serves nothing until an operator runs force-recovery --accept-data-loss.

--control: one letter of each header differs.
"""
from lib import CONTROL, Cluster, ms, until, verdict
import itertools, struct


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def header(generation):
    for n in itertools.count():
        start = (b'SKX' if CONTROL else b'SKJ') + b'\x01' + b'%016d' % n
        checksum = struct.pack('<I', crc32c(start) ^ generation)
        if all(32 <= byte < 127 and byte not in b'"\\' for byte in checksum):
            return start + checksum


text = b''.join(map(header, range(1, 100)))
c = Cluster(n=(3, 1, 1, 1), opts=dict(l='--topic-budget 8MiB'))
t = ms() - 3600_000
for i in range(700):
    assert c.write(b''.join(b'm,site=s%d v=%d,text="%s" %d\n' % (s, i, text, t + i) for s in range(12)))[0] == 204

c.down()
for id in c.ids:
    c.start(id)
got = until(lambda: (got := c.export('m_v'))[0] == 200 and got, 30, .5)
points = sum(map(len, got[1].values())) if got else None
print([line[:150] for line in c.log('l1').splitlines() if 'damaged' in line][:2])
verdict(points != 8400, 'after a restart ' + ('the cluster serves nothing' if points is None else f'{points} of 8400 points are served'))
