"""An HA pair's unflushed writes are exported from a log directory after the replica label was ended, and imported again."""
import time
from lib import CONTROL, DATA, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
start = ms() // 1000 * 1000 - 3_600_000
for replica, offset in (('a', 0), ('b', 2000)):
    assert c.write('\n'.join(f'load,job=j,replica={replica} kw=5 {start + i * 15000 + offset}' for i in range(20)))[0] == 204
if not CONTROL:
    assert c.run('replica-label', 'none', '--url', c.url())[0] == 0


def total(cluster):
    return [r['value'][1] for r in cluster.query('sum(sum_over_time(load_kw[1h]))', time=start / 1000 + 600)[1]['data']['result']]


before = total(c)
assert before == ['100'], before
time.sleep(1)
c.down()
exported = c.run('unflushed', '--store', c.store, '--export', DATA + '/held.jsonl', '--dir', c.dir + '/l1')
assert exported[0] == 0, exported
assert c.run('restore', '--from', c.store, '--store', DATA + '/new')[0] == 0
r = Cluster('r', 9600, n=(3, 1, 1, 1), store=DATA + '/new')
imported = r.run('import', DATA + '/held.jsonl', '--url', r.url())
if imported[0] != 0 and 'replica' in imported[1]:
    verdict(False, 'the import refuses: ' + imported[1])
after = total(r)
verdict(after != before, f'the sum was {before}, and is {after} after export and import ({imported}); series: {sorted(r.export("load_kw")[1])}')
