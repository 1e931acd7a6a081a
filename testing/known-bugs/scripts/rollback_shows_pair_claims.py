"""A rollback before `upgrade --finalize` changes no answer.

A pair writes through an upgraded gateway, and all is rolled back to 0.5.0. It counts that stretch twice, and its look-ups and
exports show each replica's claims as a series of empty texts, with a label that has no name. Sums at an instant must hold throughout.
--control: the pair sends only before the upgrade. SKERRY_LAST_BIN is 0.5.0's launcher.
"""
import os
from lib import BIN, CONTROL, Cluster, ms, q, until, verdict

LAST = os.environ['SKERRY_LAST_BIN']
IDS = ['l1', 'l2', 'l3', 's1', 'c1', 'g1']
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=LAST, init=['--replica-label', 'replica'])
t0 = ms() + 15_000


def scrapes():
    for n in range(8):
        for replica, later in ('a', 0), ('b', 2):
            assert until(lambda: c.write(f'meter,job=j,instance=i,replica={replica} kw=5 {t0 + (15 * n + later) * 1000}')[0] == 204, 30)


def roll(bin, ids):
    for id in ids:
        c.terminate(id)
        c.bin_of[id] = bin
        c.up()


def value(expression):
    return float(c.query(expression, time=t0 / 1000 + 110)[1]['data']['result'][0]['value'][1])


if CONTROL:
    scrapes()
roll(BIN, IDS)
if not CONTROL:
    scrapes()
roll(LAST, IDS[::-1])
assert value('sum(meter_kw)') == 5
count = value('count_over_time(meter_kw[2m])')
assert count >= 8, count
listed = len(c.get('/api/v1/series?' + q(match='meter_kw', start=0, end=4e9))['data'])
verdict(count > 9 or listed != 1, f'8 scrapes count as {count:.0f}, and one series is listed as {listed}')
