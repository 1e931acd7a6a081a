"""A `write` token allows the write endpoints, and reads need a `read` token (docs/deploying.md: Security).

Any token may send SHOW DATABASES to /query. That call also honours `match[]`, `start` and `end`, as the label endpoints do,
and names a db only if a series matches. So the token that every meter's agent holds can spell out any label value of any
series in any db with a few dozen requests, and tell when each series has points. The control asks /api/v1/labels instead.
"""
from lib import CONTROL, Cluster, DATA, q, req, verdict

admin, writer = 'a' * 20, 'w' * 20
open(DATA + '/tokens', 'w').write(f'admin {admin}\nwrite {writer}\n')
open(DATA + '/secret', 'w').write('s' * 32)
c = Cluster(n=(3, 1, 1, 1), opts=dict.fromkeys('lscg', f'--tokens-file {DATA}/tokens --secret-file {DATA}/secret'), start=False)
c.headers = {'Authorization': 'Bearer ' + admin}
c.up()
customer = '73914502'
assert c.post('/write?db=billing', f'arrears,customer={customer} euros=310')[0] == 204


def exists(pattern):
    selector = f'arrears_euros{{customer=~"{pattern}"}}'
    path = '/api/v1/labels?' + q(match=selector) if CONTROL else '/query?' + q(q='SHOW DATABASES', match=selector)
    status, text = req(c.http('g1'), 'GET', path, headers={'Authorization': 'Bearer ' + writer})
    return status == 200 and ('customer' if CONTROL else 'billing') in text


learnt = ''
while len(learnt) < 20 and len(digits := [d for d in '0123456789' if exists(learnt + d + '.*')]) == 1:
    learnt += digits[0]
verdict(learnt == customer, f'a write token learnt {learnt!r} of the label customer={customer!r}, which another token wrote')
