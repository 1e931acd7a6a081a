"""Promised: a query is answered, or gets 400, 422 or 503 within its `timeout`. Regular expressions
of up to 20,000 characters with their repetitions written out are allowed.

On nodes started with --small, `{id=~".{1,1000}"}`, which Prometheus answers, overflows the stack of
the gateway's read thread as it is compiled. Nothing catches the Error, so the client gets no answer
at all, whatever its timeout. The control asks for `.{1,100}`.
"""
from lib import CONTROL, Cluster, ms, q, req, verdict

c = Cluster(n=(3, 1, 1, 1))
assert c.write(f'meter,id=m1 kw=1 {ms()}')[0] == 204
for _ in range(10):  # the frames are larger once the JVM has compiled the code
    assert c.query('meter_kw{id=~".{1,200}"}')[0] == 200
query = 'meter_kw{id=~".{1,%d}"}' % (100 if CONTROL else 1000)
status, text = req(c.http('g1'), 'GET', '/api/v1/query?' + q(query=query, timeout='3s'), timeout=40)
verdict(status not in (200, 400, 422), f'with timeout=3s, and a client that waits 40 s, {query} got: {status} {text[:100].strip()}')
