"""A restore of a backup from before the finalize keeps format level 2, but stores later erasures in forms that 0.5.0 cannot read.

0.5.0 starts on the restored store. Its audit then gets 503 for any masked expression, and its reads fail for one that only 0.6.0 compiles.
--control makes the erasure with a plain value.
"""
import os
from lib import BIN, CONTROL, DATA, Cluster, ms, req, verdict

last = os.environ['SKERRY_LAST_BIN']
c = Cluster(n=(3, 1, 1, 1), regions=2, bin=last)
now = ms()
assert c.write('\n'.join(f'm,who={who} v=1 {now}' for who in ['jane-1', *range(20)]))[0] == 204
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
for id in c.ids:
    c.terminate(id)
    c.bin_of[id] = BIN
    c.up()
c.bin = BIN
assert c.run('upgrade', '--finalize', '--url', c.url())[0] == 0
assert c.delete('{who="jane-1"}' if CONTROL else r'{who=~`jane-.*|\p{Adlam}+`}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
c.down()
done = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/restored')
assert done[0] == 0, done

r = Cluster('r', n=(3, 1, 1, 1), store=DATA + '/restored', bin=last)
level = r.get('/admin/upgrade')['format_level']
audit = req(r.http('g1'), 'GET', '/admin/deletes/audit')
status, found = r.export('m_v')
verdict(audit[0] != 200 or status != 200 or len(found) != 20,
        f'0.5.0 at format level {level}: the audit gives {audit[0]} {audit[1].strip()[:200] if audit[0] != 200 else ""}, '
        f'and an export {status} {len(found) if status == 200 else found.strip()}')
