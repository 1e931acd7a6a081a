"""`restore --match` into a copy brings the original's erased series back, in silence, if the original's store cannot be read.

Promised (K10, docs/backup.md: Erasures): if the store that was backed up cannot be read, the restore stops before it writes anything.
Happens: a cluster is backed up, stopped and copied. The original goes on and erases a customer. A restore into the copy meets a failure of the
original's store, takes the copy for the original after a move, and asks no other store. It exits 0 without a warning. In the control the store is sound.
"""
import shutil
from lib import CONTROL, DATA, Cluster, ms, verdict

original = Cluster('original', n=(3, 1, 1, 1), regions=1, s3=True)
assert original.write(f'meter,customer=stays kwh=1 {ms()}\nmeter,customer=erased kwh=1 {ms()}')[0] == 204
assert original.run('backup', '--url', original.url(), '--to', DATA + '/backups')[0] == 0
original.down()
copy = Cluster('copy', port=9500, n=(3, 1, 1, 1), store='s3://bucket/copy', start=False)
copy.s3 = original.s3
shutil.copytree(original.dir + '/minio/bucket/c', original.dir + '/minio/bucket/copy')
for node in original.ids:
    shutil.copytree(f'{original.dir}/{node}', f'{copy.dir}/{node}')
original.up()
assert original.run('delete', '--url', original.url(), '--yes', '--purge', '--match={customer="erased"}')[0] == 0
original.down()
copy.up()
assert copy.delete('meter_kwh')[0] == 204
if not CONTROL:
    original.proxy.rule = lambda method, path: 503 if path.startswith('/bucket/c/') else None
restored = copy.run('restore', '--from', DATA + '/backups', *copy.s3, '--url', copy.url(), '--match=meter_kwh')
status, shown = copy.export('{customer="erased"}')
assert status == 200, shown
verdict(bool(shown), f'the restore gave {restored}, and the erased customer has {shown}')
