"""Certificates change by rolling restart, and `status` says what is blocked, why, and what to do.

The nodes' certificates expire while they run. Open connections go on, so nothing shows: no problem is listed, and every node is ready. They are then
renewed in the runbook's order. The renewed storage node cannot dial the controller, so it never gets ready and no write is taken, and the problems
listed never mention a certificate. The control renews them before they expire.
"""
import http.client, subprocess, time
from lib import CONTROL, Cluster, DATA, until, verdict
import lib, ssl, types

trusting = ssl._create_unverified_context()  # this script's own client does not mind the expiry
lib.http = types.SimpleNamespace(client=types.SimpleNamespace(
    HTTPException=http.client.HTTPException, HTTPConnection=lambda *a, **k: http.client.HTTPSConnection(*a, **k, context=trusting)))
sh = lambda line: subprocess.run(line, shell=True, check=True, cwd=DATA, capture_output=True)
NEW, LIFE = '-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes', 40
sh(f'faketime -f -2d openssl req -x509 {NEW} -keyout ca.key -out ca.pem -subj /CN=ca -days 9; echo subjectAltName=IP:127.0.0.1 > names')
issue = lambda seconds: sh(f'openssl req {NEW} -keyout key -subj /CN=node | '
                           f'faketime -f -{86400 - seconds} openssl x509 -req -CA ca.pem -CAkey ca.key -days 1 -extfile names -out cert')
issue(80000 if CONTROL else LIFE)
expired = time.monotonic() + LIFE + 2
c = Cluster(n=(3, 1, 1, 1), opts=dict.fromkeys('lscg', f'--tls-cert {DATA}/cert --tls-key {DATA}/key --tls-ca {DATA}/ca.pem'))
time.sleep(max(0, expired - time.monotonic()))
said = c.get('/admin/problems')
print('before the renewal:', said, c.write('m v=1'))
issue(80000)
for id in c.ids:
    c.terminate(id)
    c.start(id)
    if not until(lambda: c.ready(id), 30):
        said += c.get('/admin/problems')
        print(said, c.log(id).splitlines()[-1], sep='\n')
        verdict('certificate' not in str(said).lower(), f'{id} is not ready 30 s after its renewal, and a write gets {c.write("m v=1")[0]}')
verdict(False, 'every node was renewed')
