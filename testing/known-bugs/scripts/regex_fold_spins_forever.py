r"""Promised: a query ends at its `timeout` or when an operator stops it, and an expression that ignores
case and covers U+1C80 to U+1C88, "on which the engine would hang", is refused.

The check replaces every \x{...}, even after an escaped backslash, so it misses the range }-\x{2000}
in `(?i)[\\x{9000}-\x{2000}]`. The gateway's thread then spins for good: the client gets no answer,
and stopping the query does nothing. Each such request costs a core until the gateway is restarted.
The control writes the same range plainly, and is refused.
"""
from lib import CONTROL, Cluster, q, req, until, verdict

c = Cluster(n=(3, 1, 1, 1))
regex = r'(?i)[}-\x{2000}]' if CONTROL else r'(?i)[\\x{9000}-\x{2000}]'
status, text = req(c.http('g1'), 'GET', '/api/v1/query?' + q(query='kw{id=~`%s`}' % regex, timeout='2s'), timeout=15)
for each in c.get('/admin/queries'):
    req(c.http('g1'), 'DELETE', '/admin/queries/' + each['id'])
until(lambda: not c.get('/admin/queries'), 15)
left = c.get('/admin/queries')
verdict(status == 0 or bool(left), f'the client got {status} {text[:80].strip()}; still running after it was stopped: {[each["seconds"] for each in left]} s')
