"""Once a delete is purged, no node's disk has its points, or the labels of series that have none left.

A region's leader is cut from the log with one write on its way. The region fails over, and the write is acknowledged,
deleted and purged. The purge waits for the old leader, whose link then heals. With --pause it is frozen in place of the cut.
In the control the write is acknowledged before the fault.
"""
import os, subprocess, sys, time
from lib import CONTROL, Cluster, ms, until, verdict

LABEL, PAUSE = 'customer4711', '--pause' in sys.argv
c = Cluster(n=(3, 2, 1, 1), regions=1, opts=dict(c='--balance off'), start=False)
c.command = lambda id, plain=c.command: ['setpriv', '--regid', '2001' if id == 's1' else '2000', '--clear-groups', *plain(id)]
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
nft('table inet marks { chain o { type filter hook output priority -10; ct state new meta skgid 2001 ct mark set 2001; }; }')
c.up()
holders = lambda: sorted(os.path.relpath(path, c.dir) for path in subprocess.run(['grep', '-rls', LABEL, c.dir], capture_output=True, text=True).stdout.split())
purge = lambda: c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=90)
line = f'm,who={LABEL} v=1 {ms()}'
assert until(lambda: c.post('/admin/regions/0/move?to=s1')[0] == 200)
assert c.write(f'm,who=other v=2 {ms()}')[0] == 204
if CONTROL:
    assert c.write(line)[0] == 204
time.sleep(1)

if PAUSE:
    c.pause('s1')
else:
    ports = ', '.join(str(c.http(id) + 1) for id in ('l1', 'l2', 'l3'))
    nft('table inet cut { chain i { type filter hook input priority 0; ct mark 2001 tcp dport { %s } drop; }; }' % ports)
assert c.write(f'm,who=other v=3 {ms()}' if CONTROL else line)[0] == 204
assert c.regions()[0]['leader'] == 's2'
assert c.delete('{who="%s"}' % LABEL)[0] == 204
first = purge()
assert first[0] == 503 and 'disks of s1' in first[1], first
before = holders()

c.resume('s1') if PAUSE else nft('delete table inet cut')
assert until(lambda: purge()[0] == 204, 90, 1)
time.sleep(15)
assert c.export('{who="%s"}' % LABEL) == (200, {})
verdict(holders(), f'before s1 returned, the erased label was in {before}. The purge then got 204, and the delete is'
                   f' {c.get("/admin/deletes")[-1]["state"]}. 15 s later the label is in {holders()}')
