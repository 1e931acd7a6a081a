"""A rollup drops texts, and points past their grace never return (docs/rollups.md, D15).

A backup from before the rollup is restored with --match, and its texts show again. --control backs up after the rollup.
"""
from lib import CONTROL, DATA, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
start = ms() // 3_600_000 * 3600 - 240 * 3600
backup = 'backup', '--to', DATA + '/backups', '--url', c.url()
shown = lambda name: sum(map(len, c.export(name)[1].values()))
assert until(lambda: c.write('\n'.join(f'm,meter=a v=1,state="s{i}" {1000 * (start + 60 * i)}' for i in range(1, 181)))[0] == 204, 30)
assert c.run(*backup)[0] == 0
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
assert until(lambda: shown('m_v') < 20 and not shown('m_state'), 120, 1), 'nothing was rolled up'
assert not CONTROL or c.run(*backup)[0] == 0
assert c.delete('{meter="a"}')[0] == 204
status, _ = c.run('restore', '--from', DATA + '/backups', '--match={meter="a"}', '--url', c.url())
verdict(shown('m_state') > 0, f'the restore exits with {status}, and {shown("m_state")} dropped texts show')
