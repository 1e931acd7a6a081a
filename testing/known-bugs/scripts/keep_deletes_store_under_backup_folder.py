"""`backup --keep` deletes the data files of another store that lies in its target's folder `backup`.

Promised (P7, K2, K3; docs/backup.md, Whose store it is): --keep deletes only this target's older backups, and what is not its own is never deleted.

What happens: one cluster runs on s3://bucket/site/backup, and another is backed up to s3://bucket/site with --keep 7. That exits with 0,
and has deleted the first cluster's files and manifests. With --backups the folder holds a store of backups in place of a cluster.

--control names the folder `standby`.
"""
import shutil, sys
from lib import CONTROL, Cluster, DATA, ms, until, verdict

a = Cluster('a', n=(3, 1, 1, 1), s3=True)
inner = 's3://bucket/site/' + ('standby' if CONTROL else 'backup')
lines = '\n'.join(f'm,meter=m{i} v={i} {ms()}' for i in range(40))
assert a.write(lines)[0] == 204


def run(*words):
    done = a.run(*words, *a.s3)
    assert done[0] == 0, done
    return done[1]


if '--backups' in sys.argv:
    run('backup', '--url', a.url(), '--to', inner)
    said = run('backup', '--url', a.url(), '--to', 's3://bucket/site', '--keep', '7')
    code, text = a.run('restore', '--from', inner, '--store', DATA + '/restored', *a.s3)
    verdict(code != 0, f'{said}; a restore from {inner} exits with {code}: {text[:200]}')

run('init', '--store', inner, '--log-nodes', 'l1,l2,l3', '--regions', '4')
b = Cluster('b', port=9600, n=(3, 1, 1, 1), store=inner, start=False)
b.s3 = a.s3
b.up()
assert b.write(lines)[0] == 204 and b.post('/admin/flush')[0] == 200
code, said = a.run('backup', '--url', a.url(), '--to', 's3://bucket/site', '--keep', '7', *a.s3)
b.kill('s1')
shutil.rmtree(b.dir + '/s1')  # only a cache
b.start('s1')
until(lambda: b.ready('s1'), 15)
status, found = b.export('m_v')
verdict(status != 200 or len(found) != 40,
        f'backup exits with {code}: {said}; with an empty cache, the cluster on {inner} answers {status}: {len(found) if status == 200 else found[:200]}')
