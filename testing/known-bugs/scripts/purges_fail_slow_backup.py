"""A backup "finishes however slow it is".

Customers are erased one after another while a backup reads through a slow link. A purge overrules the backup's hold, so the region starts
again each time, and the 20th start fails the backup. The link is as slow as it takes for one erasure to finish before each file is read.
--control deletes without purging.
"""
from lib import CONTROL, Cluster, DATA, StoreProxy, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.write('\n'.join(f'meter,customer={i} kwh=1 {ms()}' for i in range(100)))[0] == 204
link, erased = StoreProxy(c.port + 93, c.http('g1')), []


def slow(method, path):
    if method == 'GET' and '.data' in path and len(erased) < 25:
        answers = [c.delete(f'{{customer="{len(erased)}"}}')[0], *([] if CONTROL else [c.post('/api/v1/admin/tsdb/clean_tombstones')[0]])]
        erased.append(set(answers) == {204})


link.rule = slow
code, said = c.run('backup', '--url', f'http://127.0.0.1:{link.port}', '--to', DATA + '/backups')
assert erased and all(erased), (erased, said)
verdict(code != 0, f'beside {len(erased)} {"deletes" if CONTROL else "erasures"} the backup exits {code}: {said.splitlines()[-1]}')
