"""A delete takes the whole of each bucket that it cuts, and its purge the labels of series with no points (G7, docs/removing.md).

On this build before the finalize, a bucket of two readings survives a delete that its dry run counts. A series that loses all its
points keeps its labels, also after the finalize and the purge. --control finalizes first.
"""
import time
from lib import BIN, CONTROL, Cluster, ms, release, until, verdict

HOUR = 3_600_000
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=release())
start = ms() // HOUR * HOUR - 240 * HOUR
assert c.write('\n'.join(f'm,customer=janedoe4711 v={i} {start + i * 60_000}' for i in range(1, 180)))[0] == 204
assert c.write(f'slow v=1 {start + HOUR // 2}\nslow v=2 {start + HOUR}')[0] == 204
assert c.post('/admin/flush')[0] == 200
assert c.post('/admin/retention?period=3d&rollup=1h:2y&grace=1s&confirm=true')[0] == 200
assert until(lambda: sum(map(len, c.export('m_v')[1].values())) == 3, 120, 1), 'nothing was rolled up'
c.down()
c.bin = BIN
c.up()


def delete():
    assert c.delete('m_v', start // 1000 + 1800)[0] == 204
    assert c.delete('slow_v', start // 1000 + 1700, start // 1000 + 1900)[0] == 204


def finalize():
    assert until(lambda: c.post('/admin/upgrade/finalize')[0] == 200, 60, 1)
    time.sleep(3)


for step in (finalize, delete) if CONTROL else (delete, finalize):
    step()
assert c.run('delete', '--purge', '--yes', '--url', c.url())[0] == 0
assert until(lambda: all(each['state'] == 'purged' for each in c.get('/admin/deletes')))
points, labels = c.export('{__name__=~".+"}')[1], c.get('/api/v1/label/customer/values?start=0')['data']
verdict(bool(points or labels), f'after the purge: points {points}, label values {labels}')
