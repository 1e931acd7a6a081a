"""A replica overwrites a point without the label, and is then deleted and purged. No read has a point of the series, but it is still listed, and its labels stay in the store.

Promised (docs/removing.md): once purged, no object has the labels of series that have no point left. The control deletes without the replica matcher.
"""
import glob
import os

from lib import CONTROL, Cluster, ms, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica'])
t = ms() - 600_000
assert c.write(f'm,customer=janedoe v=7 {t}')[0] == 204 and c.write(f'm,customer=janedoe,replica=a v=8 {t}')[0] == 204
assert c.export('m_v{replica=~".*"}')[1] == {'__name__=m_v,customer=janedoe,replica=a': {t: 8}}
assert c.delete('m_v' if CONTROL else 'm_v{replica="a"}')[0] == 204 and c.post('/api/v1/admin/tsdb/clean_tombstones')[0] == 204
assert c.export('m_v{replica=~".*"}')[1] == {}
listed = c.get('/api/v1/label/customer/values')['data']
files = [os.path.relpath(f, c.store) for f in glob.glob(c.store + '/**', recursive=True) if os.path.isfile(f) and b'janedoe' in open(f, 'rb').read()]
verdict(listed or files, f'after the purge no point shows; the label values are {listed}, and these objects have the name: {files}')
