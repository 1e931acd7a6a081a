"""The audit's digests are pseudonyms: whoever reads them can test a guess. But after a purge neither the store nor the audit has the erased value itself.

A customer with a short name is erased and purged. The digest confirms the right guess, which is how a restore recognises the customer.
--control erases a random 128-bit id.
"""
import os
from lib import CONTROL, Cluster, ms, req, until, verdict
import glob, hashlib, re

c = Cluster(n=(3, 1, 1, 1), regions=1)
customer = os.urandom(16).hex() if CONTROL else 'jane-doe'
assert until(lambda: c.write(f'meter,customer={customer} kwh=1 {ms()}')[0] == 204, 30)
assert c.delete(f'{{customer="{customer}"}}')[0] == 204
assert c.post('/api/v1/admin/tsdb/clean_tombstones', timeout=120)[0] == 204
status, audit = req(c.http('g1'), 'GET', '/admin/deletes/audit?last=1d')
assert status == 200 and 'customer' in audit, audit
salts, digests = re.findall(r'"salt": ?"([^"]+)"', audit), set(re.findall(r'sha256\((\w+)\)', audit))
confirms = lambda guess: any(hashlib.sha256(f'{salt}:{guess}'.encode()).hexdigest()[:32] in digests for salt in salts)
objects = [os.path.relpath(path, c.store) for path in glob.glob(c.store + '/**', recursive=True)
           if os.path.isfile(path) and customer.encode() in open(path, 'rb').read()]
verdict(customer in audit or bool(objects) or not confirms(customer) or confirms('john-doe'),
        f'{customer} is in {len(objects)} objects, and in the audit: {customer in audit}; its digest confirms it: {confirms(customer)}')
