"""A write token at its limit on new series can tell which series exist, among those that it may overwrite. It reads no value, and with `db=` it learns nothing of another db.

A token of the db `meters` has used up its limit. It writes to customers of whom its own db has two, and the db `billing` three others. --control sets no limit.
"""
from lib import CONTROL, Cluster, DATA, until, verdict

admin, writer = 'a' * 20, 'w' * 20
open(DATA + '/tokens', 'w').write(f'admin {admin}\nwrite {writer} name=meters db=meters\n')
open(DATA + '/secret', 'w').write('s' * 32)
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict.fromkeys('lscg', f'--tokens-file {DATA}/tokens --secret-file {DATA}/secret'), start=False)
c.headers = {'Authorization': 'Bearer ' + admin}
c.up()
debtors, known = [3, 11, 17], [5, 8]
assert until(lambda: c.post('/write?db=billing', '\n'.join(f'arrears,customer={n} euros=310' for n in debtors))[0] == 204, 30)
assert c.post('/write?db=meters', '\n'.join(f'arrears,customer={n} euros=1' for n in known))[0] == 204
assert CONTROL or c.post('/admin/limits?name=meters&new_series_per_hour=10')[0] == 200
as_writer = {'Authorization': 'Bearer ' + writer}
write = lambda lines, db='meters': c.post('/write?db=' + db, lines, headers=as_writer)[0]
fillers = [write(f'filler,n={n} v=1') for n in range(20)]
assert (400 in fillers) != CONTROL, fillers
own, other = ([write(f'arrears,customer={n} euros=0', db) for n in range(20)] for db in ('meters', 'billing'))
read = c.post('/api/v1/query?query=filler_v', headers=as_writer)[0]
verdict(own != [204 if CONTROL or n in known else 400 for n in range(20)] or set(other) != {403} or read != 403,
        f'in its own db the customers {[n for n in range(20) if own[n] == 204]} get 204; all get {set(other)} in the other, and a read gets {read}')
