"""`up` or `init` on a store of backups formats it, and the new cluster destroys the backups.

Promised: no one flag destroys stored data (P7). Catalog says that "no node can be started on" a store of backups, and
`backup` and `restore` both refuse to mix the two kinds of store.

What happens: an operator who wants the data back gives the backups as --store. A node then says "holds no cluster; run
skerry init", and `init` and `up` format whatever has no cluster/spec. The new, empty cluster names its files as the old
one did (regions/0/1-1.data), so its first flush overwrites the backups' files, and its sweeps delete the others.

--control gives `up` an empty store.
"""
import shutil
from lib import BIN, CONTROL, Cluster, DATA, ms, req, spawn, until, verdict

c = Cluster()
backups = DATA + '/backups'
assert c.write('\n'.join(f'm,meter=m{i} v=1 {ms()}' for i in range(40)))[0] == 204
assert c.run('backup', '--url', c.url(), '--to', backups)[0] == 0
c.down()
shutil.rmtree(c.store)  # the cluster is lost

up = spawn([BIN, 'up', '--dir', DATA + '/up', '--store', DATA + '/empty' if CONTROL else backups, '--port', '9600',
            '--small', '--storage', '2', '--controllers', '1'], DATA + '/up.log')
assert until(lambda: 'ready http' in open(DATA + '/up.log').read() or up.poll() is not None, 120)
print('up:', open(DATA + '/up.log').read().strip().splitlines()[-1])
if up.poll() is None:  # the agents reconnect
    assert req(9600, 'POST', '/write', '\n'.join(f'm,meter=m{i} v=2' for i in range(400)))[0] == 204
    assert req(9600, 'POST', '/admin/flush')[0] == 200
    up.terminate()
    up.wait()

code, text = c.run('restore', '--from', backups, '--store', DATA + '/restored')
verdict(code != 0, 'restore from the backups: ' + text.splitlines()[-1 if code else -2])
