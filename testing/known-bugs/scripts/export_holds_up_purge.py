"""`--purge` skips the waits, "which can fail a read" that is running, and a delete that stays `purging` names the cause.

No fault. A client reads a long export of other series, at a legal 200 KiB a second. Its snapshot lists every file of the region, and the
node deletes no listed file, hastened or not. So the purge, and every later one, waits for as long as the export lasts, with no cause shown.
--control reads the export to its end first.
"""
import http.client, os, time
from lib import CONTROL, Cluster, bg, ms, q, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts=dict(c='--auto-split off'))
customer, now = os.urandom(12).hex(), ms()
assert c.write(f'meter,customer={customer} kwh=1 {now - 7 * 86400_000}')[0] == 204
assert c.post('/admin/flush')[0] == 200
old_file, = (f'{c.store}/regions/0/{name}' for name in os.listdir(c.store + '/regions/0'))
text = 'x' * 1000
for device in range(60):  # 60 MB as an export, and next to nothing in a file
    assert c.write('\n'.join(f'event,device=d{device} text="{text}" {now - i}' for i in range(1000)))[0] == 204
assert c.post('/admin/flush')[0] == 200
connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'), timeout=60)
connection.request('GET', '/api/v1/export?' + q(match='event_text', start=now // 1000 - 60))
export, slowly = connection.getresponse(), not CONTROL


def read():
    while export.read(20 << 10):
        time.sleep(.1 if slowly else 0)


reader = bg(read)
reader.join(60 if CONTROL else 2)
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
status = c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=60)[0]
delete, left = c.get('/admin/deletes')[0], os.path.exists(old_file)
print('the export is', 'running' if reader.is_alive() else 'over', 'and the problems are', c.get('/admin/problems'))
slowly = False
reader.join(60)
began = time.monotonic()
until(lambda: c.get('/admin/deletes')[0]['state'] == 'purged', 30, 1)
print(f'{time.monotonic() - began:.0f} s after the export ended, the delete is', c.get('/admin/deletes')[0]['state'])
verdict(left and not delete.get('waiting_for'), f'the purge has {status or "no answer in 60 s"}, the delete is {delete["state"]}, '
        f'waiting for {delete.get("waiting_for")}, and the file with the customer is {"still there" if left else "gone"}')
