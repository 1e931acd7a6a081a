"""A purge removes an erased customer's labels from the store (D11), and the audit has only digests of them (D13).

A customer with a six-digit number is erased and purged. The audit is kept for good, with the salt beside one plain SHA-256.
So the number is found again in about a second, with none of the cluster's secrets: from the audit's answer, and the same bytes lie in the store.
The script holds if the documented recipe, with what a line gives, no longer yields the number in 20 s. --control erases a random 128-bit id.
"""
import os, time
from lib import CONTROL, Cluster, ms, req, until, verdict
import glob, hashlib, random, re

c = Cluster(n=(3, 1, 1, 1), regions=1)
customer = os.urandom(16).hex() if CONTROL else str(random.randrange(10**5, 10**6))
assert until(lambda: c.write(f'meter,customer={customer} kwh=1 {ms()}')[0] == 204, 30)
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
status, audit = req(c.http('g1'), 'GET', '/admin/deletes/audit?last=1d')
assert status == 200 and 'customer' in audit, audit
salts, digests = re.findall(r'"salt": ?"([^"]+)"', audit), set(re.findall(r'sha256\((\w+)\)', audit))
began, found = time.monotonic(), None
for guess in range(10**6):
    if any(hashlib.sha256(f'{salt}:{guess}'.encode()).hexdigest()[:32] in digests for salt in salts):
        found = str(guess)
    if found or time.monotonic() - began > 20:
        break
objects = [os.path.relpath(path, c.store) for path in glob.glob(c.store + '/**', recursive=True)
           if os.path.isfile(path) and any(digest.encode() in open(path, 'rb').read() for digest in digests)]
verdict(found == customer, f'customer {customer} was purged; the audit gave {found} in {time.monotonic() - began:.1f} s; its digest is in {objects}')
