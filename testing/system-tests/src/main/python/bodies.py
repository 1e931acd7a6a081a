"""Bodies of writes. A point is (labels, field, time, value), and labels are sorted pairs."""
import json, struct

STALE = 'stale'


def varint(n):
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out) + bytes([n])


def message(tag, body):
    return bytes([tag << 3 | 2]) + varint(len(body)) + body


_labels = {}


def remote_write(measurement, points):
    out = []
    for labels, field, t, v in points:
        if (key := (labels, field)) not in _labels:
            _labels[key] = b''.join(message(1, message(1, k.encode()) + message(2, x.encode())) for k, x in sorted(labels + (('__name__', f'{measurement}_{field}'),)))
        bits = struct.pack('<Q', 0x7ff0000000000002) if v == STALE else struct.pack('<d', v)
        out.append(message(1, _labels[key] + message(2, b'\x09' + bits + b'\x10' + varint(t))))
    raw = b''.join(out)
    return varint(len(raw)) + b''.join(b'\xf4' + struct.pack('<H', len(p) - 1) + p for p in (raw[i:i + 60000] for i in range(0, len(raw), 60000)))


def lines(measurement, points):
    rows = {}
    for labels, field, t, v in points:
        rows.setdefault((labels, t), {})[field] = f'{v}i' if isinstance(v, int) else repr(v)
    return '\n'.join(measurement + ''.join(f',{k}={x}' for k, x in labels) + ' ' + ','.join(f'{f}={v}' for f, v in fields.items()) + f' {t}' for (labels, t), fields in rows.items()).encode()


def json_lines(measurement, points):
    return '\n'.join(json.dumps(dict(metric=dict(labels, __name__=f'{measurement}_{field}'), values=[None if v == STALE else v], timestamps=[t])) for labels, field, t, v in points).encode()
