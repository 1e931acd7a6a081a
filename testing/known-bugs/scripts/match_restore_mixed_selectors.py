"""With two --match, a replica matcher in one makes the other's pairs come back as copies too, so a bad value stays.

Promised (docs/backup.md, K9): a pair comes back as one series, and replaces the points at its times. The control has no replica matcher.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t0 = ms() - 3_600_000
lines = [f'meter,replica={r} kw={n},volts=1 {t0 + 15_000 * n}' for n in range(8) for r in 'ab' if (r, n) != ('a', 4)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)
[before] = c.export('meter_kw')[1].values()
assert c.run('backup', '--to', DATA + '/backups', '--url', c.url())[0] == 0
assert c.write('\n'.join(f'meter,replica=a kw=999 {t}' for t in before))[0] == 204
other = 'meter_volts' if CONTROL else 'meter_volts{replica=~".*"}'
done = c.run('restore', '--from', DATA + '/backups', '--match', 'meter_kw', '--match', other, '--url', c.url())
assert done[0] == 0, done
[after] = c.export('meter_kw')[1].values()
verdict(after != before, f'the backup showed {list(before.values())}, and after the restore the same times show {list(after.values())}')
