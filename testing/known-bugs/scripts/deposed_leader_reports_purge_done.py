"""Once a purge has succeeded, no object has the deleted points, or the labels of series that have none left.

A storage node's link to the controller is down for about 2 s. Its region fails over, and a delete and a purge are made.
The link heals while the new leader rewrites the region's file. It is a race with the node's second heartbeat, so there are
up to 12 rounds. The control heals the link after the rewrite.
"""
import os, subprocess, threading, time
from lib import CONTROL, Cluster, bg, ms, until, verdict

c = Cluster(n=(3, 2, 1, 1), regions=1, s3=True, opts=dict(c='--balance off'), start=False)
gid = lambda id: 2000 + c.ids.index(id)  # marks the connections that each node opens
c.command = lambda id, plain=c.command: ['setpriv', '--regid', str(gid(id)), '--clear-groups', *plain(id)]
nft = lambda rules: subprocess.run(['nft', '-f', '-'], input=rules, text=True, check=True)
nft('table inet marks { chain o { type filter hook output priority -10; %s; }; }'
    % '; '.join(f'ct state new meta skgid {gid(id)} ct mark set {gid(id)}' for id in ('s1', 'c1')))
c.up()
BUCKET = c.dir + '/minio/bucket/c'


def holders(label):
    found = subprocess.run(['grep', '-rls', label, BUCKET], capture_output=True, text=True).stdout.split()
    return [os.path.relpath(os.path.dirname(path), BUCKET) for path in found]


for round in range(1, 7 if CONTROL else 13):
    label = f'customer{round}x4711'
    assert until(lambda: c.post('/admin/regions/0/move?to=s1')[0] == 200)
    assert c.write(f'm,who={label} v=1 {ms()}\nm,who=other v=2 {ms()}')[0] == 204
    time.sleep(7)  # or the region would be held for its leaders' deaths

    nft('table inet cut { chain i { type filter hook input priority 0; %s; }; }' % '; '.join(
        f'ct mark {gid(a)} tcp {side} {c.http(b) + 1} tcp flags & rst == 0 reject with tcp reset'
        for a, b in (('s1', 'c1'), ('c1', 's1')) for side in ('sport', 'dport')))
    began = time.monotonic()
    assert until(lambda: [r for r in c.regions() if r['leader'] == 's2' and r['state'] == 'active'], 10, .02), c.regions()
    assert c.delete('{who="%s"}' % label)[0] == 204
    assert holders(label)

    rewriting = threading.Event()  # the rewrite takes a second, as a larger file's would
    c.proxy.rule = lambda method, path: rewriting.set() or time.sleep(1) if method == 'PUT' and path.endswith('.data') else None
    purge = bg(c.post, '/api/v1/admin/tsdb/clean_tombstones', timeout=90)
    assert rewriting.wait(10)
    time.sleep(3 if CONTROL else round * .03)
    nft('delete table inet cut')
    cut = time.monotonic() - began
    purge.join()
    c.proxy.rule = lambda method, path: None
    assert purge.result[0] == 204, purge.result
    if holders(label):
        time.sleep(10)
        verdict(True, f'in round {round}, after a cut of {cut:.1f} s, the purge got 204 and the delete is {c.get("/admin/deletes")[-1]["state"]}.'
                      f' 10 s later these objects still hold the erased label: {holders(label)}')
verdict(False, f'no object held the label after any of {round} purges')
