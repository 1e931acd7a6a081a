"""An erasure by regular expression made under 0.5.0, after its last backup, stops 0.5.0 from restoring that backup once the upgrade is finalized.

Promised: 0.5.0 fails only at such an erasure that was made after the finalize (docs/backup.md), and a store of backups keeps
expressions in clear while it holds a backup from before it (docs/removing.md).
Happens: the controller masks the page, and the next backup copies it masked. 0.5.0's restore dies of it.
--control has 0.5.0 make another backup after the erasure.
"""
import os
from lib import BIN, CONTROL, DATA, Cluster, ms, until, verdict

LAST = os.environ['SKERRY_LAST_BIN']
backups = DATA + '/backups'
c = Cluster(n=(3, 1, 1, 1), regions=2, bin=LAST)


def back_up():
    assert (done := c.run('backup', '--url', c.url(), '--to', backups))[0] == 0, done


def purge():
    assert until(lambda: c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204)


assert c.write(f'm,customer=alicewonder1 v=1 {ms()}\nm,customer=other v=1 {ms()}')[0] == 204
back_up()
assert c.delete('m_v{customer=~"alicewonder.*"}')[0] == 204
purge()
if CONTROL:
    back_up()
c.down()
c.bin = BIN
c.up()
assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 20)
purge()
back_up()
c.down()
c.bin = LAST
code, text = c.run('restore', '--from', backups, '--backup', '1', '--store', DATA + '/restored')
verdict(code != 0, f"0.5.0's restore of its own backup ends with {code}: {text.splitlines()[:2]}")
