"""A second process with the --id of one that answers is refused (docs/deploying.md: Identity).

The start greets the running process with its own TLS settings, and takes a failed handshake for silence. So on a cluster with TLS,
a twin that lacks --tls-ca takes the id, although it can talk to nobody, and the healthy node ends with code 1.
The control gives the twin --tls-ca, and it is refused. It needs openssl.
"""
import http.client, subprocess
from lib import BIN, CONTROL, Cluster, DATA, ms, spawn, until, verdict
import lib, ssl

for name, more in ('ca', ''), ('node', '-CA ca.pem -CAkey ca.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE'):
    subprocess.run(f'openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -keyout {name}.key -out {name}.pem -subj /CN={name} {more}'.split(),
                   cwd=DATA, check=True, capture_output=True)
own, authority = f'--tls-cert {DATA}/node.pem --tls-key {DATA}/node.key', f' --tls-ca {DATA}/ca.pem'
context = ssl.create_default_context(cafile=DATA + '/ca.pem')
context.verify_flags = 0


def req(port, method, path, body=None, timeout=60, headers={}):
    connection = http.client.HTTPSConnection('127.0.0.1', port, timeout=timeout, context=context)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        connection.close()


lib.req = req
c = Cluster(n=(3, 1, 1, 1), opts={role: own + authority for role in 'lscg'})
assert c.write(f'meter,id=1 kwh=1 {ms()}')[0] == 204
twin = spawn([BIN, 'storage', '--id', 's1', '--store', c.store, '--dir', c.dir + '/twin', '--small', '--listen', '127.0.0.1:9480',
              *(own + (authority if CONTROL else '')).split()], c.dir + '/logs/twin.log')
assert c.ready('s1')
until(lambda: twin.poll() is not None or not c.alive('s1'), 90)
refusal = c.log('twin').strip().splitlines()[-1]
if twin.poll() is not None:
    assert 's1' in refusal or 'tls' in refusal.lower(), refusal
verdict(twin.poll() is None or not c.alive('s1'),
        f'the twin {"runs" if twin.poll() is None else "ended: " + refusal}; the healthy s1 '
        f'{"runs" if c.alive("s1") else "ended with code %d: %s" % (c.p["s1"].returncode, c.log("s1").strip().splitlines()[-1])}; '
        f'a write then got {c.write(f"meter,id=1 kwh=2 {ms()}")[0]}')
