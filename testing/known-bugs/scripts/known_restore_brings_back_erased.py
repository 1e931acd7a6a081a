"""A restore brings back an erased customer, and exits with 0, when the original store cannot be read.

Promised: both kinds of restore leave out what was erased since their backup.
Happens: backup, delete, purge; the cluster's store is then out of reach, which is when a restore is needed. The command warns on
standard error and goes on. The script also holds if the restore refuses to go on unasked.
"""
import os
from lib import CONTROL, Cluster, DATA, ms, verdict

c = Cluster(n=(3, 1, 1, 1))
assert c.write(f'm,customer=4711 v=1 {ms()}\nm,customer=1 v=1 {ms()}')[0] == 204
for words in ('backup', '--to', DATA + '/backups'), ('delete', '--match', '{customer="4711"}', '--yes'), ('delete', '--purge', '--yes'):
    done = c.run(*words, '--url', c.url())
    assert done[0] == 0, done
c.down()
if not CONTROL:
    os.rename(c.store, c.store + '.unmounted')
code, text = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/restored')
if code:
    verdict(False, 'the restore refused: ' + text)
series = Cluster('new', 9500, n=(3, 1, 1, 1), store=DATA + '/restored').export('m_v')[1]
verdict(any('4711' in key for key in series), f'the restored cluster has {sorted(series)}; the restore said: {text[:200]!r}')
