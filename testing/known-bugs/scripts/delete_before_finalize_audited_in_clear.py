"""The audit keeps for good, in clear, the regular expression of a delete that was made before `upgrade --finalize`.

Promised: after a purge no object has the erased label, and the audit holds no erased label in clear.
Happens: every node runs the new release. The name outlasts the finalize and the purge, in the store and in the audit's answer.
The control finalizes before the delete.
"""
import json, os, subprocess
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=2, bin=os.environ['SKERRY_LAST_BIN'])
assert c.write(f'm,customer=alicewonder1 v=1 {ms()}\nm,customer=other v=1 {ms()}')[0] == 204
c.down()
c.bin = BIN
c.up()


def finalize():
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 20) and c.get('/admin/upgrade')['state'] == 'finalized'


def holders():
    audit = c.get('/admin/deletes/audit')
    assert audit, audit
    stored = subprocess.run(['grep', '-rla', 'alicewonder', '.'], cwd=c.store, capture_output=True, text=True).stdout.split()
    return stored + ['GET /admin/deletes/audit'] * ('alicewonder' in json.dumps(audit))


if CONTROL:
    finalize()
assert until(lambda: c.delete('m_v{customer=~"alicewonder.*"}')[0] == 204)
if not CONTROL:
    finalize()
assert until(lambda: c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204)
assert [d['state'] for d in c.get('/admin/deletes')] == ['purged']
until(lambda: not holders(), 15, 1)
held = holders()
verdict(held, f'the upgrade is finalized and the delete is purged; the name is in clear in {held}')
