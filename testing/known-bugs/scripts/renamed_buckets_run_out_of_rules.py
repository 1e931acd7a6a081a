"""D1, docs/removing.md (Retention), CHANGELOG.md: in an upgrade from 0.4.0, each gateway gives a renamed bucket "the rules that it needs
to be kept as long as the old one". No start can shorten retention.

Under 0.4.0 the bucket `grid` has short rules for 8 kinds of series, and 8 buckets `grid/rN` are kept forever by the default.
One added rule for each bucket would do. The gateway adds one for each bucket and kind, reaches the limit of 64, and the rest expire.

--control: 6 such buckets, whose rules fit.
"""
from lib import BIN, CONTROL, Cluster, OLD_BIN, ms, q, until, verdict

BUCKETS = [f'grid/r{n}' for n in range(6 if CONTROL else 8)]
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=OLD_BIN)
for kind in range(8):
    assert c.run('retention', '1h', '--match', '{db="grid",kind="k%d"}' % kind, '--yes', '--url', c.url())[0] == 0
write = lambda bucket, kind, seconds: c.post('/api/v2/write?' + q(bucket=bucket, precision='ms'), f'm,kind=k{kind} v=1 {ms() - seconds * 1000}')[0]
refused = lambda: sorted({bucket for bucket in BUCKETS for kind in range(8) if write(bucket, kind, 7200) != 204})
assert not refused()
c.bin = BIN
for id in c.ids:
    c.terminate(id)
    c.up()
assert until(lambda: 'now has a shorter period' in c.log('g1') or c.log('g1').count('added a rule') >= 8 * len(BUCKETS) or not refused(), 120, 1)
assert write(BUCKETS[-1], 0, 3595) == 204
shown = lambda: c.export('m_v{db="grid",rp="%s",kind="k0"}' % BUCKETS[-1][5:])[1]
assert shown()
expired = until(lambda: shown() == {}, 5 if CONTROL else 30)
verdict(bool(expired or refused()), f'{c.log("g1").count("added a rule")} rules were added. A point written after the upgrade'
        f' {"expired at one hour" if expired else "is kept"}, and ones of two hours ago are refused in {refused()}')
