"""D1, docs/removing.md (Retention), CHANGELOG.md: in an upgrade from 0.4.0, each gateway gives a renamed bucket "the rules that it needs
to be kept as long as the old one". No start can shorten retention.

Under 0.4.0 the default is forever, the bucket `grid/billing` has a rule of 30 days, and the bucket `grid` one of an hour for kind="fast".
No rule is added, and nothing is logged. That kind's points in `grid/billing` now expire after an hour.

--control: the default is 7 days.
"""
import time
from lib import BIN, CONTROL, Cluster, OLD_BIN, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=OLD_BIN)
for words in [['30d', '--match', '{db="grid/billing"}'], ['1h', '--match', '{db="grid",kind="fast"}']] + ([['7d']] if CONTROL else []):
    assert c.run('retention', *words, '--yes', '--url', c.url())[0] == 0
write = lambda name, seconds: c.post('/api/v2/write?' + q(bucket='grid/billing', precision='ms'), f'bill,kind=fast,written={name} kwh=1 {ms() - seconds * 1000}')[0]
assert write('before', 7200) == 204
c.bin = BIN
for id in c.ids:
    c.terminate(id)
    c.up()
time.sleep(5)
assert write('after', 3595) == 204
shown = lambda: c.export('bill_kwh{written="after"}')[1]
assert shown()
expired = until(lambda: shown() == {}, 30)
verdict(expired, f'a point written after the upgrade {"expired at one hour" if expired else "is kept"}; one of two hours ago now gets {write("late", 7200)}')
