"""Once a delete is `purged`, the store has none of its points or labels (D11).

The store sits on one upload of a flush until it times out, and the leader uploads the file again. A customer is erased and purged.
Then the store applies the first upload, so the purge must not have ended. --control has the store apply it before the delete.
"""
import os, pathlib, threading, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True)
customer, held, release = os.urandom(12).hex(), [], threading.Event()


def rule(method, path):
    if method == 'PUT' and path.endswith('.data') and not held:
        held.append(path)
        release.wait()


def stored():
    try:
        return any(customer.encode() in file.read_bytes() for file in pathlib.Path(c.dir, 'minio/bucket').rglob('*') if file.is_file())
    except FileNotFoundError:
        return stored()


c.proxy.rule = rule
assert until(lambda: c.write(f'meter,customer={customer} kwh=1 {ms()}\nmeter,customer=other kwh=2 {ms()}')[0] == 204, 30)
assert until(lambda: c.post('/admin/flush', timeout=100)[0] == 200, 100) and held and stored()
if CONTROL:
    release.set()
    time.sleep(2)
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
status, text = c.post('/api/v1/admin/tsdb/clean_tombstones')
purged = status == 204
assert purged or (status == 503 and 'may yet apply' in text), (status, text)
release.set()
back = bool(until(stored, 8, .02))
verdict(purged and back, f'purged: {purged}; the customer is then in the store: {back}')
