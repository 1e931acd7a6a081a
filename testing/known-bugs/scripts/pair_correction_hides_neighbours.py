"""An acknowledged point shows until it is overwritten or deleted (docs/promises.md), and each scrape of a pair shows once (docs/writing.md).

Both replicas send 40 readings with the same timestamps. Every other one of the middle 20 is then corrected without the replica label.
The readings between the corrections, which nothing overwrote, vanish.
--control: the corrections are adjacent.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = (ms() - 3_600_000) // 1000 * 1000
for r in 'ab':
    assert c.write('\n'.join(f'meter,replica={r} volts=230 {t0 + 15_000 * n}' for n in range(40)))[0] == 204
assert len(*c.export('meter_volts')[1].values()) == 40
assert c.write('\n'.join(f'meter volts=231 {t0 + 15_000 * n}' for n in (range(10, 20) if CONTROL else range(10, 30, 2))))[0] == 204


def missing():
    [points] = c.export('meter_volts')[1].values()
    return [n for n in range(40) if t0 + 15_000 * n not in points]


first = missing()
assert c.post('/admin/flush')[0] in (200, 204)
verdict(bool(first or missing()), f'of 40 readings, these do not show: {first}, and after a flush {missing()}')
