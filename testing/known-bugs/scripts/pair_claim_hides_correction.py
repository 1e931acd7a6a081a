"""Points that were written without the replica label, such as imports, show before either replica's (docs/writing.md, "HA pairs").

Before `upgrade --finalize`, a pair sends 20 scrapes, but a's last ten are delayed, so b's show. An operator corrects
one of those readings by an import, and sees it. Then a's backlog arrives. The correction is gone, and the bad reading is back.
--resend: there is no delay, and a, whose reading shows, sends it again corrected, after the finalize. b's bad reading shows in its place.
--control: the upgrade is finalized first. SKERRY_LAST_BIN is 0.5.0's launcher, which formats the cluster.
"""
import json, os, sys, time
from lib import BIN, CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, bin=os.environ['SKERRY_LAST_BIN'], init=['--replica-label', 'replica'], start=False)
c.bin = BIN
c.up()
t0 = ms() - 3_600_000


def send(replica, scrapes):
    lines = (f'meter,job=j,replica={replica} volts={9999 if n == 15 else 230} {t0 + 15_000 * n + 3000 * (replica == "b")}' for n in scrapes)
    assert c.write('\n'.join(lines))[0] == 204


def finalize():
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] // 100 == 2, 30)
    time.sleep(8)  # a gateway reads the level every 5 s


def shown():
    [points] = c.export('meter_volts')[1].values()
    return {t: v for t, v in points.items() if v != 230}


if CONTROL:
    finalize()
send('a', range(20 if '--resend' in sys.argv else 10))
send('b', range(20))
[bad] = shown()
if '--resend' in sys.argv:
    finalize()
    assert c.write(f'meter,job=j,replica=a volts=231 {bad}')[0] == 204
    verdict(shown() != {bad: 231}, f'a corrected 9999 to 231, and a read shows {list(shown().values())}')
assert c.post('/api/v1/import', json.dumps(dict(metric=dict(__name__='meter_volts', job='j'), values=[231], timestamps=[bad])))[0] == 204
assert shown() == {bad: 231}
send('a', range(10, 20))
verdict(shown() != {bad: 231}, f'9999 was corrected to 231. After the backlog a read shows {list(shown().values())}')
