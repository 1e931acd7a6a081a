"""A follower whose own link to the store hangs fails reads with read_from=follower, though the leader is well and has the file.

The manual says that such reads go to the leader where followers do not answer. The gateway never asks it.
--control leaves the link alone.
"""
from lib import CONTROL, Cluster, StoreProxy, bg, ms, until, verdict
import threading


class OwnLinks(Cluster):
    """Each storage node reaches the store through a proxy of its own."""

    def command(self, id):
        port = dict(s1=9493, s2=9494).get(id, 9491)
        return [word.replace(':9491', f':{port}') for word in super().command(id)]


c = OwnLinks(regions=1, s3=True, opts={'c': '--followers 1 --balance off'}, start=False)
links = dict(s1=StoreProxy(9493, 9490), s2=StoreProxy(9494, 9490))
c.up()
follower = until(lambda: c.regions()[0]['followers'])[0]
loaded, never, asked = threading.Event(), threading.Event(), threading.Event()


def rule(method, path):
    if method == 'GET' and '/manifests/' in path:
        loaded.set()
    elif loaded.is_set() and not CONTROL:
        asked.set()
        never.wait(150)


links[follower].rule = rule
assert c.write('\n'.join(f'm,i={i} v={i} {ms()}' for i in range(200)))[0] == 204
assert c.post('/admin/flush')[0] == 200
assert loaded.wait(30), 'the follower loaded no manifest'
# Until the follower has swapped its buffer for the file, it answers without the store.
if not CONTROL:
    assert until(lambda: bg(c.export, 'm_v', read_from='follower') and asked.wait(.5), 30), 'the follower never asked the store'


def export(**where):
    return c.export('m_v', **where)


def query(**where):
    return c.query('sum(m_v)', **where)


reads = {f.__name__: bg(f, read_from='follower') for f in (export, query)}
assert export()[0] == query()[0] == 200, 'the leader must answer'
for read in reads.values():
    read.join()
failed = {name: read.result for name, read in reads.items() if read.result[0] != 200}
verdict(bool(failed), f'the leader answers at once, but reads with read_from=follower fail: {failed}' if failed else 'follower reads are answered')
