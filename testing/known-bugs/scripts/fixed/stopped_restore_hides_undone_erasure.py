"""A `restore --match` that stops partway names an erasure that it may have undone, since its repeat will not.

A proxy holds the import while a customer is erased, passes it on, loses its answer and refuses the retry. --control loses nothing.
"""
from lib import CONTROL, DATA, Cluster, StoreProxy, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert until(lambda: c.write('\n'.join(f'meter,site=s1,customer={who} kwh=1 {ms()}' for who in ('jane', 'john')))[0] == 204, 30)
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
link, imports = StoreProxy(c.port + 93, c.http('g1')), []


def rule(method, path):
    if '/api/v1/import' in path:
        imports.append(path)
        if len(imports) == 2:
            assert c.delete('{customer="jane"}')[0] == 204 and c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
        if len(imports) > 1 and not CONTROL:
            return 'lose' if len(imports) == 2 else 401


link.rule = rule
restore = lambda url: c.run('restore', '--url', url, '--match', '{site="s1"}', '--from', DATA + '/backups')
first, second = restore(f'http://127.0.0.1:{link.port}'), restore(c.url())
back = c.export('{customer="jane"}')[1]
verdict(back and 'jane' not in first[1] + second[1], f'the erased customer has {len(back)} series, after {first} and {second}')
