"""`restore --match` undoes a wrong delete (docs/backup.md, K9), and a pair's counter is read without false resets.

An HA pair's clocks differ by 50 s, and the first replica has a gap. Nothing is rolled up. After a delete and a restore,
the change of replica counts as a reset, for good. In --control the clocks agree.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'])
start = ms() // 3_600_000 * 3600 - 24 * 3600
skew = 0 if CONTROL else 50
lines = [f'm,replica=a v={100000 + at} {1000 * (start + at)}' for at in range(15, 10801, 15) if not 5000 < at < 5300]
lines += [f'm,replica=b v={100000 + at - skew} {1000 * (start + at)}' for at in range(20, 10801, 15)]
assert until(lambda: c.write('\n'.join(lines))[0] == 204, 30)


def increase():
    return round(float(c.query('increase(m_v[1h])', time=start + 7200)[1]['data']['result'][0]['value'][1]))


before = increase()
assert c.run('backup', '--to', DATA + '/backups', '--url', c.url())[0] == 0
assert c.delete('m_v')[0] == 204
status, _ = c.run('restore', '--from', DATA + '/backups', '--match', 'm_v', '--url', c.url())
verdict(increase() != before, f'the restore exits with {status}; the increase was {before}, and is {increase()}')
