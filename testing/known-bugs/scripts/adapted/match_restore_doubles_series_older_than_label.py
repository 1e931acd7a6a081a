"""Two servers write before their replica label is declared, so their series stay separate. One meter is deleted
by mistake, and `restore --match` brings the metric back from a backup that was taken just before."""
from lib import CONTROL, DATA, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
url, backups, start = ['--url', c.url()], DATA + '/backups', ms() // 1000 * 1000 - 3_600_000
for replica, offset in (('a', 0), ('b', 2000)):
    assert c.write('\n'.join(f'load,meter={meter},replica={replica} kw=5 {start + i * 15000 + offset}' for meter in ('m1', 'm2') for i in range(20)))[0] == 204
if not CONTROL:
    assert c.run('replica-label', 'replica', '--interval', '1m', *url)[0] == 0


def sums():
    result = c.query('sum by (meter) (sum_over_time(load_kw[1h]))', time=start / 1000 + 600)[1]['data']['result']
    return dict(sorted((r['metric']['meter'], r['value'][1]) for r in result))


before = sums()
assert c.run('backup', '--to', backups, *url)[0] == 0
assert c.delete('load_kw{meter="m1"}')[0] == 204
deleted = sums()
done = c.run('restore', '--from', backups, '--match', 'load_kw', *url)
after = sums()
verdict(after != (before if done[0] == 0 else deleted), f'the sums were {before} at the backup, and are {after} after a restore that exited with {done[0]}; series: {sorted(c.export("load_kw")[1])}')
