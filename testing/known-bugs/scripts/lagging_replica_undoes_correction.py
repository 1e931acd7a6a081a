"""A replica that delivers its backlog undoes a correction, if the pair's samples have the same timestamps.

Promised (docs/ha-pairs.md): points without the label rank before both replicas. In --control, b polls a second after a.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
start = ms() // 60_000 * 60_000 - 3_600_000


def send(replica, offset):
    assert c.write('\n'.join(f'meter,replica={replica} kw={9999 if i == 5 else 1} {start + 60_000 * i + offset}' for i in range(10)))[0] == 204


def read():
    return list(c.export('meter_kw')[1]['__name__=meter_kw'].values())


send('a', 0)
assert c.write(f'meter kw=2 {start + 300_000}')[0] == 204
corrected = read()
assert corrected[5] == 2
send('b', 1000 if CONTROL else 0)
verdict(read() != corrected, f'after the correction {corrected}; after the backlog of b {read()}')
