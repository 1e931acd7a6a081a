"""Eight small OTLP requests at once, within every size limit, end a gateway of the default size for lack of heap.

Promised: no one request or sender stops the others (docs/promises.md, P8). Labels past 16,383 bytes get 400, and a large request's memory is
bounded (docs/writing.md, Limits). Bad data never gets 5xx (INTERFACE.md, Statuses).

Here a resource's attributes are arrays of very small floats. Each float is 11 bytes as sent, and is spelled out as 326 digits. The size
of the labels is checked only after all attributes have been spelled out and joined. A body is under 4 MiB, so several are parsed at
once, and each takes about 500 MB. With gzip it is 8 KB.

--control: the floats are 1.0. Each request gets its 400.
"""
import gzip, struct
import time
from lib import CONTROL, Cluster, bg, ms, verdict


def field(number, content):
    size, head = len(content), bytes([number << 3 | 2])
    while size > 127:
        head, size = head + bytes([size & 127 | 128]), size >> 7
    return head + bytes([size]) + content


def attribute(n):
    floats = field(1, b'\x21' + struct.pack('<d', 1.0 if CONTROL else 5e-324)) * 23_000 + field(1, b'\x18' + bytes([n]))
    return field(1, field(1, b'spectrum') + field(2, field(5, floats)))


c = Cluster(start=False)
c.small = False  # the gateway alone has its default size
c.start('g1')
c.small = True
c.up()
assert c.run('otlp', '--names', 'prometheus', '--url', c.url())[0] == 0

point = b'\x19' + struct.pack('<Q', ms() * 10**6) + b'\x21' + struct.pack('<d', 1)
metrics = field(2, field(2, field(1, b'm') + field(5, field(1, point))))
body = gzip.compress(field(1, field(1, b''.join(map(attribute, range(16)))) + metrics))
headers = {'Content-Type': 'application/x-protobuf', 'Content-Encoding': 'gzip'}
senders = [bg(c.post, '/v1/metrics', body, headers=headers) for _ in range(8)]
for sender in senders:
    sender.join()
time.sleep(2)
after = c.write(f'other v=1 {ms()}')[0]
verdict(not c.alive('g1') or after != 204, f'8 bodies of {len(body)} bytes got {[sender.result[0] for sender in senders]}; '
        f'the gateway has exit code {c.p["g1"].poll()}, and the next write got {after}')
