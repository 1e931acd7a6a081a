"""`restore --match` with a delete's own range does not bring back the other replica's sample that the delete took just outside it.

Replica b scrapes 2 s after a, and the range ends on a's sample. --control restores 5 s more.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c, t0 = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m']), ms() // 1000 - 3600
lines = [f'meter,replica={who} v={n} {(t0 + 15 * n + lag) * 1000}' for who, lag in (('a', 0), ('b', 2)) for n in range(30)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
read = lambda: [sorted(*map(dict.values, c.export(match)[1].values())) for match in ('meter_v', 'meter_v{replica="b"}')]
before = read()
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
assert c.delete('meter_v', t0 + 150, t0 + 300)[0] == 204
done = c.run('restore', '--url', c.url(), '--match', 'meter_v', '--start', str(t0 + 150), '--end', str(t0 + 300 + 5 * CONTROL), '--from', DATA + '/backups')
after = read()
assert done[0] == 0 and after[0] == before[0], (done, after)
verdict(after != before, f'the pair shows as before, and b lacks the scrapes {sorted(set(before[1]) - set(after[1]))}')
