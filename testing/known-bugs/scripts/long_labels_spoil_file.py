"""Two valid series with long labels make their region's file unreadable, for other series too.

Promised: a series may have 16,383 bytes of labels (docs/writing.md, Limits). An acknowledged write is in every later
read (P1, P3), and no one request or sender stops the others (P8).

What happens: a file stores each key as edits of the one before, label by label. If one key has a long value late and the
next has one early, the half-edited key holds both. StringCursor checks the 16,383 bytes after each edit, and calls
the file damaged: "an edit lies outside its key". Both writes get 204 and read well until the flush. Afterwards the
ordinary series that follow them in the file cannot be read, nor can anything that scans the file.

--control makes the long values 8,000 bytes in place of 9,000.
"""
from lib import CONTROL, Cluster, ms, verdict

c = Cluster(regions=1, opts=dict(c='--auto-split off'))
now = ms() - 60_000
long = 'x' * (8000 if CONTROL else 9000)
assert c.write('\n'.join(f'meter,serial=m{i} kw={i} {now}' for i in range(10)))[0] == 204
assert c.write(f'errors,cause=a,trace={long} n=1 {now}')[0] == 204
assert c.write(f'errors,cause=b{long},trace=none n=1 {now}')[0] == 204


def read():
    status, found = c.query('count(meter_kw)')
    return found['data']['result'][0]['value'][1] if status == 200 else f'{status} {found[:260].strip()}'


assert read() == '10'
assert c.post('/admin/flush')[0] == 200
meters, (status, errors) = read(), c.export('errors_n')
verdict(meters != '10' or status != 200 or len(errors) != 2,
        f'after a flush, count(meter_kw) gives {meters}; the export of the two series gives {status}')
