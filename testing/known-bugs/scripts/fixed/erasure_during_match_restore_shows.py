"""A customer who is erased while `restore --match` runs shows again until the erasure is repeated.

A proxy before the gateway holds the restore's import meanwhile. --control erases just before the restore.
"""
from lib import CONTROL, DATA, Cluster, StoreProxy, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.write('\n'.join(f'meter,site=s1,customer={who} kwh=1 {ms()}' for who in ('jane', 'john')))[0] == 204, 30)
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
link, erased = StoreProxy(c.port + 93, c.http('g1')), []


def erase():
    if not erased:
        erased.extend([c.delete('{customer="jane"}')[0], c.post('/api/v1/admin/tsdb/clean_tombstones')[0]])


if CONTROL:
    erase()
link.rule = lambda method, path: erase() if '/api/v1/import' in path else None
code, text = c.run('restore', '--url', f'http://127.0.0.1:{link.port}', '--match', '{site="s1"}', '--from', DATA + '/backups')
back = c.export('{customer="jane"}')[1]
assert erased == [204, 204] and (code == 1 and 'jane' in text if back else code == 0), (erased, code, text)
verdict(bool(back), f'the restore exits with {code}, and the erased customer has {len(back)} series')
