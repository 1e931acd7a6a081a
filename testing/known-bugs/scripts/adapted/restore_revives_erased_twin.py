"""A restore brings back an erased reading through the other replica's copy of it. --control: one replica."""
from lib import CONTROL, DATA, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
start = ms() // 1000 - 600
lines = [f'meter,replica={r} v={n} {1000 * (start + 15 * n - (r == "b"))}' for n in range(10) for r in ('a' if CONTROL else 'ab')]
assert c.write('\n'.join(lines))[0] == 204
assert c.run('backup', '--url', c.url(), '--to', DATA + '/b')[0] == 0
assert c.delete('meter_v', start + 45, start + 75)[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=100)[0] == 204


def values():
    return sorted({v for points in c.export('meter_v')[1].values() for v in points.values()})


erased = values()
restored = c.run('restore', '--from', DATA + '/b', '--url', c.url(), '--match=meter_v')
assert restored[0] == 0, restored
verdict(values() != erased, f'after the erasure {erased}, after the restore {values()}')
