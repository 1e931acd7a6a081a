"""A backup from before `upgrade --finalize` keeps a delete's regular expression in clear, though it holds none of the deleted points.

Promised: the audit has a digest for each label value, and after the finalize the next `backup` masks its target's copy of it (docs/removing.md).
Happens: the newest audit lines are in the settings, which each catalog copies. `backup` masks only the target's pages, so the
earlier catalog has the erased name until it is pruned, which by default is never.
The cluster must purge the delete by itself, since `--purge` moves the line to a page. 1 MiB of other selectors spares the hour's wait for that.
The control finalizes before the delete.
"""
import os, subprocess
from lib import BIN, CONTROL, DATA, Cluster, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2, opts=dict(s='--deletion-delay 1s'), bin=os.environ['SKERRY_LAST_BIN'])
assert c.write(f'm,customer=alicewonder1 v=1 {ms()}\nm,customer=other v=1 {ms()}')[0] == 204
c.down()
c.bin = BIN
c.up()
backups = DATA + '/backups'


def finalize():
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 20) and c.get('/admin/upgrade')['state'] == 'finalized'


def holders(folder):
    return subprocess.run(['grep', '-rla', 'alicewonder', '.'], cwd=folder, capture_output=True, text=True).stdout.split()


def purge():
    assert until(lambda: c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204)


def back_up():
    assert (done := c.run('backup', '--url', c.url(), '--to', backups))[0] == 0, done


if CONTROL:
    finalize()
assert until(lambda: c.delete('m_v{customer=~"alicewonder.*"}')[0] == 204)
for i in range(18):
    body = q(match='filler{k="%d%s"}' % (i, 'x' * 60_000))
    assert c.post('/api/v1/admin/tsdb/delete_series', body, headers={'Content-Type': 'application/x-www-form-urlencoded'})[0] == 204
assert until(lambda: all('alicewonder' not in str(d) for d in c.get('/admin/deletes')), 90, 1), str(c.get('/admin/deletes'))[:500]
back_up()
if not CONTROL:
    finalize()
purge()
back_up()
assert not holders(c.store), holders(c.store)
held = holders(backups)
verdict(held, f'the name is in clear in {held} of the backups')
