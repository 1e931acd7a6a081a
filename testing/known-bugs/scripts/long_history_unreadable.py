"""docs/querying.md: "A series of any length is streamed in parts, from one snapshot, in about 2 MiB for each scan thread."

A region keeps a file for each day, for ever by default, and a scan opens all of those in its range at once, reserving 96 KiB for each.
So past a certain number of days no series of the region can be exported, or counted over its whole history: a series of one point
a day gets 422. That takes about 250 days with --small, and 1,350 days with the default heap (pass --default). With --control there are 100 days.
"""
import os, sys
from lib import CONTROL, Cluster, ENV, ms, req, until, verdict
import base64

DEFAULT = '--default' in sys.argv
DAYS, BYTES = 100 if CONTROL else 1500 if DEFAULT else 320, 480_000 if DEFAULT else 110_000
ENV['SKERRY_JAVA_OPTS'] = '-XX:-AlwaysPreTouch'  # Only to spare the test machine's memory.
c = Cluster(n=(3, 1, 1, 1), regions=1, small=not DEFAULT, opts={'c': '--balance off'})
first = ms() // 86_400_000 - DAYS
for day in range(first, first + DAYS):
    noon = day * 86_400_000 + 43_200_000
    # The texts only stand for the rest of a region's day, so that the file is as large as an ordinary one.
    others = [f'event,site=s2 text="{base64.b64encode(os.urandom(7500)).decode()}" {noon + each}' for each in range(BYTES // 10_000)]
    assert until(lambda: c.write('\n'.join([f'meter,site=s1 kw={day} {noon}', *others]))[0] == 204)
    assert c.post('/admin/flush')[0] == 200


def export():
    status, found = c.export('meter_kw{site="s1"}')
    return status, sum(map(len, found.values())) if status == 200 else found.strip()


until(lambda: export() == (200, DAYS), 20, 2)
files = [line for line in req(c.http('s1'), 'GET', '/metrics')[1].splitlines() if line.startswith('skerry_storage_files ')]
count = c.query(f'count_over_time(meter_kw{{site="s1"}}[{DAYS + 1}d])')[0]
verdict(export() != (200, DAYS), f'the export of a series of {DAYS} points gives {export()}; count_over_time gets {count}; {files}')
