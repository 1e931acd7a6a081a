r"""Promised: no one request or query stops the others (P8), and a regular expression that stands for
more than 20,000 characters, with each operator counted as 20, is refused.

One read-only query of 160 characters ends every storage node with a StackOverflowError (exit 70).
An empty \Q\E is no atom to the engine, so `.?\Q\E{1000}` repeats `.?`. The size check takes \Q\E
for one plain character, and lets thousands of optional parts through. The gateway compiles the
expression but never runs it, so only the storage nodes die.

With --delete, the same selector goes to delete_series, which stores it. From then on every plain
query ends the nodes, however often they are restarted. The control writes the same expression with
a group, which is refused.
"""
import sys, time
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 3, 1, 1), regions=6)
assert c.write('\n'.join(f'meter,id=m{i} kw={i} {ms()}' for i in range(100)))[0] == 204
part = r'(?:.?){1000}' if CONTROL else r'.?\Q\E{1000}'
selector = 'meter_kw{id=~`%s`}' % (part * 12)
if '--delete' in sys.argv:
    status, text = c.delete([selector], timeout=10)
    c.query('count(meter_kw)', timeout='5s')
else:
    status, text = c.query(selector, timeout='5s')
print('the request got', status, str(text)[:150].strip())
time.sleep(2)


def dead():
    return {id: c.p[id].returncode for id in c.ids if not c.alive(id)}


died = dead()
if died and '--delete' in sys.argv:
    for _ in range(3):
        for id in dead():
            c.start(id)
        time.sleep(12)
        print('after a restart, a plain query gets', c.query('count(meter_kw)', timeout='3s')[0], 'and these are dead:', dead())
verdict(bool(died), f'one request ended these nodes, with these exit codes: {died}')
