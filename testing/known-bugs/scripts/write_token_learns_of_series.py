"""A `write` token allows writes, and reads need a `read` token (S3).

A write token has used up its limit on new series. Its writes to series that exist still get 204, and others 400.
So it learns which customers another sender's db has in arrears. --control sets no limit.
"""
from lib import CONTROL, Cluster, DATA, until, verdict

admin, writer = 'a' * 20, 'w' * 20
open(DATA + '/tokens', 'w').write(f'admin {admin}\nwrite {writer} name=meters\n')
open(DATA + '/secret', 'w').write('s' * 32)
c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict.fromkeys('lscg', f'--tokens-file {DATA}/tokens --secret-file {DATA}/secret'), start=False)
c.headers = {'Authorization': 'Bearer ' + admin}
c.up()
debtors = [3, 11, 17]
assert until(lambda: c.post('/write?db=billing', '\n'.join(f'arrears,customer={n} euros=310' for n in debtors))[0] == 204, 30)
assert CONTROL or c.post('/admin/limits?name=meters&new_series_per_hour=10')[0] == 200
write = lambda lines: c.post('/write?db=billing', lines, headers={'Authorization': 'Bearer ' + writer})[0]
for n in range(20):
    write(f'filler,n={n} v=1')
taken = [n for n in range(20) if write(f'arrears,customer={n} euros=0') == 204]
verdict(taken == debtors, f'customers {debtors} have the series; a write token got 204 for {taken}')
