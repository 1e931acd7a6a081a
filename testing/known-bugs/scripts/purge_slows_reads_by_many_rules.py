"""Sixty removed rules with a regular expression still make reads of older time fail for good, once a purge has masked them.

Promised: rules are matched through an index, so their number costs reads little (docs/removing.md); acknowledged points can be read.
Happens: masked rules have no index. Each searches every value on its own, and then runs its expression, though it found none of its text.
The control removes the rules as well, but has no purge.
"""
import time
from urllib.parse import urlencode
from lib import CONTROL, Cluster, ms, until, verdict

SERIES = 400_000
RULES = ['{meter=~"customer%02d-.*"}' % i for i in range(60)]
c = Cluster(n=(3, 1, 1, 1), regions=1, small=False, opts=dict(s='--deletion-delay 1s'))


def retain(**change):
    assert (done := c.post('/admin/retention?' + urlencode(dict(change, confirm='true'))))[0] == 200, done


def cpu():
    return sum(map(int, open(f'/proc/{c.p["s1"].pid}/stat').read().split()[13:15])) / 100


def count():
    began, used = time.monotonic(), cpu()
    status, answer = c.query('sum(count_over_time(m_v[1d]))')
    return status, answer['data']['result'][0]['value'][1] if status == 200 else answer[:150], f'{time.monotonic() - began:.1f} s', round(cpu() - used, 1)


now = ms()
for first in range(0, SERIES, 10_000):
    lines = '\n'.join(f'm,meter=eu-north-{i:08x}-4f2a-9c1b-{i * 7919:012x} v=1 {t}' for i in range(first, first + 10_000) for t in (now - 10_800_000, now))
    assert until(lambda: c.write(lines)[0] == 204)
assert c.write(f'canary,meter=customer00-1 v=1 {now - 10_800_000}')[0] == 204 and c.post('/admin/flush')[0] == 200
for rule in RULES:
    retain(match=rule, period='1h')
# The short grace stands for a day of running.
retain(grace='1s')
time.sleep(6)
for rule in RULES:
    retain(match=rule, remove='true')
assert c.export('canary_v') == (200, {}), 'there is no lapse'
count()
before = count()
assert before[:2] == (200, str(2 * SERIES)), before
if not CONTROL:
    assert c.delete('unrelated')[0] == 204
    assert (done := c.run('delete', '--purge', '--yes', '--url', c.url()))[0] == 0, done
after = count()
verdict(after[:2] != before[:2], f'(status, answer, time, processor seconds) were {before}, and now are {after}')
