"""No one request stops the others, a write that is not admitted in 4 s gets 503, and every waiter has a deadline.

A valid remote write 2.0 request of 1.5 MB has 4 million series without samples, which all refer to one label value of 16 KB. No limit counts them,
since they make no rows, but the value is copied and checked for each. That takes the gateway's one thread for large requests a minute or two, even if the client leaves.
Another sender's ordinary write of 5 MB waits behind it with no answer at all.

--control: the label value has 16 bytes.
"""
import time
from lib import CONTROL, Cluster, ENV, ms, verdict


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, content):
    return varint(number << 3 | 2) + varint(len(content)) + content


def snappy(head, unit, count):
    """`head` and then `unit` many times, as one literal and copies."""
    literal, rest = head + unit, len(unit) * (count - 1)
    copy = lambda n: bytes([n - 1 << 2 | 2]) + len(unit).to_bytes(2, 'little') if n else b''
    return varint(len(literal) + rest) + bytes([62 << 2]) + (len(literal) - 1).to_bytes(3, 'little') + literal + copy(64) * (rest // 64) + copy(rest % 64)


ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Cluster(n=(3, 1, 1, 1), small=False, opts=dict(l='--small', s='--small', c='--small'))
t = ms() - 3600_000
ordinary = '\n'.join(f'meter,site=s{i % 100},device=d{i % 1000} voltage=230.1 {t + i}' for i in range(90_000))
assert len(ordinary) > 4 << 20 and c.write(ordinary)[0] == 204

symbols = b''.join(field(4, text.encode()) for text in ('', '__name__', 'm', 'k', 'é' * (8 if CONTROL else 8000)))
body = snappy(symbols, field(5, field(1, bytes([1, 2, 3, 4]))), 4_000_000)
answer = c.post('/api/v1/write', body, timeout=3, headers={'Content-Type': 'application/x-protobuf;proto=io.prometheus.write.v2.Request', 'Content-Encoding': 'snappy'})

began, answers = time.monotonic(), []
while 204 not in answers and time.monotonic() - began < 10:
    answers.append(c.write(ordinary, timeout=35)[0])
verdict(204 not in answers, f'the request of {len(body)} bytes got {answer[0] or "no answer in 3 s, and its client left"}; '
        f'then an ordinary write of {len(ordinary)} bytes got {[status or "no answer" for status in answers]} in {time.monotonic() - began:.0f} s')
