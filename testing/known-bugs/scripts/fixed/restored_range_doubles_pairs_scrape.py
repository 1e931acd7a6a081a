"""`restore --match` brings a series back as it was (docs/backup.md), and an HA pair counts once (docs/rollups.md).

A rolled-up day is deleted, and restored from a backup of raw points. Where a pair scrapes on both sides of each minute, a sample of b in that day
is of a scrape that a neighbouring bucket has. Where a is silent at midnight, that sample must stay. The control's backup is of the buckets.
"""
from lib import CONTROL, Cluster, ms, until, verdict

MINUTE, DAY = 60_000, 86_400_000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'], opts={'s': '--deletion-delay 1s'})
start, backups = ms() // DAY * DAY - 10 * DAY, c.store + '-backups'
LATE = dict(early=(1000, -1000), late=(-1000, 1000), after=(1000, 3000), exact=(0, 0), gap_early=(1000, -1000), gap_late=(-1000, 1000))
assert c.write('\n'.join(f'm,id={name},replica={r} v={i} {start + i * MINUTE + late}' for name, both in LATE.items() for r, late in zip('ab', both)
                         for i in range(3 * 1440) if not ('gap' in name and r == 'a' and (i + 3) % 1440 < 7)))[0] == 204
ask = lambda: {(f, row['metric']['id']): row['values'] for f in ('count', 'sum') for row in
               c.query(f + '_over_time(m_v[1d])', start=start // 1000, end=(start + 4 * DAY) // 1000, step=86400)[1]['data']['result']}
before = ask()
assert {before['count', name][-2][1] for name in ('early', 'after')} == {'1440'}, before
back_up = lambda: c.run('backup', '--to', backups, '--url', c.url())[0] == 0
assert CONTROL or back_up()
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
assert until(lambda: sum(map(len, c.export('m_v', rollups='last')[1].values())) < 100 * len(LATE), 180, 1), 'nothing was rolled up'
assert not CONTROL or back_up()
day = ['--match', 'm_v', '--start', f'{(start + DAY) // 1000}.001', '--end', str((start + 2 * DAY) // 1000), '--url', c.url()]
assert c.run('delete', *day, '--yes')[0] == 0
status, said = c.run('restore', '--from', backups, *day)
assert status == 0, said
after = ask()
verdict(after != before, f'these daily figures differ after the restore: { {key: (was, after.get(key)) for key, was in before.items() if after.get(key) != was} }')
