"""A certificate must name the node's --advertise host, certificates can change in a rolling restart, and no one machine stops the others
(docs/deploying.md: Security; docs/promises.md: P8).

A node never checks its own certificate, and only the end that dials checks the other's. So a log node with the wrong certificate starts,
dials everyone itself, answers /ready with 200 and may lead. Nothing shows until the rolling restart reaches the storage nodes, which must
dial it. They too answer /ready with 200, and then no region has a leader, with no end. The listed problem blames the object store.
The control gives the log node a right certificate. It needs openssl.
"""
import http.client, subprocess
from lib import CONTROL, Cluster, DATA, ms, until, verdict
import lib, ssl


def openssl(name, more=''):
    subprocess.run(f'openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -keyout {name}.key -out {name}.pem -subj /CN={name} {more}'.split(),
                   cwd=DATA, check=True, capture_output=True)


def certificate(name, host):
    openssl(name, f'-CA ca.pem -CAkey ca.key -addext subjectAltName={host} -addext basicConstraints=CA:FALSE')
    return f'--tls-cert {DATA}/{name}.pem --tls-key {DATA}/{name}.key --tls-ca {DATA}/ca.pem'


openssl('ca')
first, renewed = certificate('first', 'IP:127.0.0.1'), certificate('renewed', 'IP:127.0.0.1')
wrong = certificate('wrong', 'DNS:l2.example.com')
# As a load balancer's health check does, the script's own requests take any name.
context = ssl.create_default_context(cafile=DATA + '/ca.pem')
context.check_hostname, context.verify_flags = False, 0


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
c = Cluster(n=(3, 2, 1, 1), opts={role: first for role in 'lscg'})
now = ms()


def write(k):
    return c.write('\n'.join(f'meter,id={i} kwh={k} {now + k}' for i in range(100)))


def restart(id, options):
    c.terminate(id)
    c.opts[id] = options
    c.start(id)
    return until(lambda: c.ready(id) or not c.alive(id), 40) and c.alive(id)


def leader():
    return until(lambda: [t['leader'] for t in c.get('/admin/topics') or [] if len(t['in_sync']) == 3], 20)


assert write(0)[0] == 204
if not restart('l1', renewed if CONTROL else wrong):
    assert not CONTROL
    verdict(False, 'the node with the wrong certificate does not pass for ready: ' + c.log('l1').splitlines()[-1])
for attempt in range(8):
    if (found := leader()) == ['l1']:
        break
    assert found, 'the topic is not in sync'
    assert restart(found[0], renewed)
assert leader() == ['l1'], 'l1 never came to lead'
assert write(1)[0] == 204
problems = c.get('/admin/problems')

ready = [restart(id, renewed) for id in ('s1', 's2')]
stored = until(lambda: write(2)[0] == 204, 45, 1)
verdict(not stored, f'l1 was ready, with the problems {problems}. After the storage nodes were restarted (ready: {ready}), '
                    f'{"writes work" if stored else "no write was stored in 45 s"}; the nodes are {sorted({n["state"] for n in c.get("/admin/nodes")})} '
                    f'and the problems {[(p["what"], p["remedy"]) for p in c.get("/admin/problems")]}')
