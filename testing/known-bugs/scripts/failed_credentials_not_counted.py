"""An AWS profile's credential_process fails, as when its issuer is down, so every call to the store fails.
SkerryObjectStoreFailing needs skerry_store_failures_total to rise. In the control the store itself answers 500."""
import re
import os, time
from lib import CONTROL, Cluster, DATA, ENV, ms, req, verdict

with open(DATA + '/issue', 'w') as f:
    f.write(f'''#!/bin/sh
[ -e {DATA}/down ] && echo "the issuer does not answer" >&2 && exit 1
echo '{{"Version":1,"AccessKeyId":"checker","SecretAccessKey":"checker-secret","Expiration":"'$(date -u -d '+5 seconds' +%FT%TZ)'"}}'
''')
os.chmod(DATA + '/issue', 0o755)
with open(DATA + '/aws', 'w') as f:
    f.write(f'[default]\ncredential_process = {DATA}/issue\n')
c = Cluster(s3=True, start=False)
del ENV['AWS_ACCESS_KEY_ID'], ENV['AWS_SECRET_ACCESS_KEY']  # lib.py keeps instance metadata off
ENV.update(AWS_CONFIG_FILE=DATA + '/aws', AWS_SHARED_CREDENTIALS_FILE=DATA + '/none')
c.up()
assert c.write(f'm v=1 {ms()}')[0] == 204
assert c.post('/admin/flush')[0] == 200


def failures():
    return sum(float(n) for id in c.ids for n in re.findall(r'^skerry_store_failures_total\S* (\S+)', req(c.http(id), 'GET', '/metrics')[1], re.M))


before = failures()
if CONTROL:
    c.proxy.rule = lambda method, path: 500
else:
    open(DATA + '/down', 'w').close()
time.sleep(7)
assert c.write(f'm v=2 {ms()}')[0] == 204
flush = c.post('/admin/flush', timeout=15)[0]
counted = failures() - before
verdict(flush != 200 and counted == 0, f'the flush got {flush or "no answer in 15 s"}, and all nodes counted {counted:.0f} failed calls to the store')
