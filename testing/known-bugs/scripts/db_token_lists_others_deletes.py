"""For an admin token that is confined to a db, deletes and their list are narrowed to that db (docs/limits.md: One db).

Once another db's delete is purged, the list shows it to every confined token, with its id, time and bounds.
The control leaves the purge out.
"""
import json
from lib import CONTROL, Cluster, DATA, req, verdict

root, grid = 'a' * 20, 'g' * 20
open(DATA + '/tokens', 'w').write(f'admin {root}\nadmin {grid} db=grid\n')
open(DATA + '/secret', 'w').write('s' * 32)
c = Cluster(n=(3, 1, 1, 1), opts=dict.fromkeys('lscg', f'--tokens-file {DATA}/tokens --secret-file {DATA}/secret'), start=False)
c.headers = {'Authorization': 'Bearer ' + root}
c.up()
assert c.post('/write?db=staff', 'badge,person=17 door=1')[0] == 204
assert c.delete('{db="staff",person="17"}', start='2026-03-02T08:00:00Z', end='2026-03-09T18:00:00Z')[0] == 204
if not CONTROL:
    assert c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
status, text = req(c.http('g1'), 'GET', '/admin/deletes', headers={'Authorization': 'Bearer ' + grid})
assert status == 200, text
verdict(json.loads(text) != [], f'the only delete was in the db staff, and the token of the db grid is shown {text.strip()}')
