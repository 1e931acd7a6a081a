"""Promised: no one request or query stops the others (P8), and a query that needs too much memory
gets 422. A read may have 1,000 match[] selectors of 65,536 characters in all.

The limit of 256 regular expressions is counted for each selector, and compiled expressions are
charged to no budget. One /api/v1/series request within all the documented limits makes every
storage node hold 3,300 expressions of 18,000 instructions each. With the default heap it runs out
of memory and exits. The control sends as many expressions, without the repetitions.
"""
from lib import CONTROL, Cluster, bg, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), small=False, opts={'l': '--small', 'c': '--small'})
assert c.write(f'meter,a=m1 kw=1 {ms()}')[0] == 204
matcher = 'a=~"(x.1000.).18."' if CONTROL else 'a=~"(x{1000}){18}"'
selectors = ['{%s}' % ','.join([matcher] * 100)] * 33
assert sum(map(len, selectors)) < 65536
asking = bg(c.post, '/api/v1/series', q(match=selectors, timeout='120s'), timeout=130,
            headers={'Content-Type': 'application/x-www-form-urlencoded'})


def dead():
    return {id: c.p[id].returncode for id in c.ids if not c.alive(id)}


until(lambda: dead() or not asking.is_alive(), 135)
died = until(dead, 5)
verdict(bool(died), f'dead nodes and their exit codes: {died}; the request got {str(asking.result)[:200]}')
