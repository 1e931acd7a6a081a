"""After a purge, emptied series' labels have left the store and every node's disk (D11).

One customer has a retention rule with rollups. The customer leaves: the rule is removed, and all their series are deleted and purged.
--control gives the rule no rollups.
"""
import json, os, subprocess, urllib.parse
from lib import CONTROL, Cluster, ms, q, until, verdict

LABEL = 'jane_doe_4711'
MATCH = '{customer="%s"}' % LABEL
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(s='--deletion-delay 1s'))
start = ms() // 3_600_000 * 3_600_000 - 240 * 3_600_000
assert until(lambda: c.write('\n'.join(f'meter,customer={who} kwh=1 {start + n * 60_000}' for who in (LABEL, 'other') for n in range(1, 121)))[0] == 204)
assert c.post('/admin/flush')[0] == 200
done = c.post('/admin/retention?' + q(**{'period': '2y' if CONTROL else '3d'}, rollup=None if CONTROL else '1h:2y', grace='1s', confirm='true') + '&match=' + urllib.parse.quote(MATCH))
assert done[0] == 200, done
assert CONTROL or until(lambda: sum(map(len, c.export(MATCH, rollups='last')[1].values())) < 120, 120, 1), 'nothing was rolled up'
for words in ['retention', '--remove'], ['delete', '--purge']:
    done = c.run(*words, '--match', MATCH, '--yes', '--url', c.url())
    assert done[0] == 0, done
holders = lambda: sorted(os.path.relpath(path, c.dir) for path in subprocess.run(['grep', '-rls', LABEL, c.dir], capture_output=True, text=True).stdout.split())
stored = lambda: [path for path in holders() if not path.startswith('logs/')]
until(lambda: not stored(), 15, 1)
verdict(stored(), f'the deletes are {[each["state"] for each in c.get("/admin/deletes")]}, and the erased label is in {holders()}; '
        f'GET /admin/retention shows it: {LABEL in json.dumps(c.get("/admin/retention"))}')
