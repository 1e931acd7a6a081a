"""An OTLP request of 3 MiB got 413, because its resource was counted again for each bucket.

docs/data-model.md advises --partition-by instance for servers.
One Java service on Kubernetes sends a collector's default batch, of 8,192 histogram points with 14 bounds. It does so under both namings,
and once more with a token that is at its limit on new series, which used to end the gateway. The control leaves its command line out of the resource.
"""
import struct
import json
from lib import CONTROL, DATA, Cluster, ms, until, verdict


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, content):
    content = content.encode() if isinstance(content, str) else content
    return varint(number << 3 | 2) + varint(len(content)) + content


def attributes(number, pairs):
    return b''.join(field(number, field(1, key) + field(2, field(1, value))) for key, value in pairs.items())


resource = {
    'service.name': 'billing', 'service.version': '4.12.0', 'service.instance.id': '00000000-0000-4000-8000-000000000001',
    'container.id': 'c' * 64, 'host.arch': 'amd64', 'host.name': 'billing-7d9c6b5f4d-abcde', 'os.type': 'linux',
    'os.description': 'Linux 6.8.0-1021', 'os.version': '6.8.0-1021', 'process.pid': '1', 'process.executable.path': '/opt/java/openjdk/bin/java',
    'process.runtime.description': 'Example OpenJDK 64-Bit Server VM 25.0.3+9-LTS', 'process.runtime.name': 'OpenJDK Runtime Environment',
    'process.runtime.version': '25.0.3+9-LTS', 'telemetry.distro.name': 'opentelemetry-java-instrumentation', 'telemetry.distro.version': '2.34.0',
    'telemetry.sdk.language': 'java', 'telemetry.sdk.name': 'opentelemetry', 'telemetry.sdk.version': '1.68.0',
    'k8s.namespace.name': 'production', 'k8s.deployment.name': 'billing', 'k8s.pod.name': 'billing-7d9c6b5f4d-abcde',
    'k8s.pod.uid': '00000000-0000-4000-8000-000000000002', 'k8s.node.name': 'node-17.example.internal', 'k8s.container.name': 'billing'}
if not CONTROL:
    resource['process.command_args'] = json.dumps(['/opt/java/openjdk/bin/java', *(f'-Dexample.setting.number{i}=some-value' for i in range(20)), '-jar', 'app.jar'])
bounds = [.005, .01, .025, .05, .075, .1, .25, .5, .75, 1, 2.5, 5, 7.5, 10]
numbers = (b'\x19' + struct.pack('<Q', ms() * 10**6) + b'\x21' + struct.pack('<Q', 15) + b'\x29' + struct.pack('<d', 20)
           + field(6, struct.pack('<15Q', *[1] * 15)) + field(7, struct.pack('<14d', *bounds)))
points = lambda count: b''.join(field(1, attributes(9, {'http.route': f'/api/v2/thing{i // 8}/{{id}}', 'http.request.method': ('GET', 'POST')[i % 2], 'url.scheme': 'http',
                                          'http.response.status_code': ('200', '400', '404', '500')[i // 2 % 4]}) + numbers) for i in range(count))
metric = lambda count: field(1, 'http.server.request.duration') + field(3, 's') + field(9, points(count) + b'\x10\x02')
body = lambda count: field(1, field(1, attributes(1, resource)) + field(2, field(1, field(1, 'io.opentelemetry.tomcat-10.0') + field(2, '2.34.0-alpha')) + field(2, metric(count))))

open(DATA + '/tokens', 'w').write(f'admin {"a" * 20} name=agent\n')
open(DATA + '/secret', 'w').write('s' * 32)
guarded = f'--tokens-file {DATA}/tokens --secret-file {DATA}/secret'
c = Cluster(n=(3, 1, 1, 1), regions=4, init=['--partition-by', 'instance'], start=False,
            opts={**dict.fromkeys('lscg', guarded), 'g1': '--gateway-buffer 512MiB --heap 1200MiB', 's1': '--write-buffer 256MiB --heap 1GiB'})
c.headers = {'Authorization': 'Bearer ' + 'a' * 20}
c.up()
send = lambda count: until(lambda: (answer := c.post('/v1/metrics', body(count), headers={'Content-Type': 'application/x-protobuf'}))[0] < 500 and answer, 120, 1)
results = {}
for names, name in ('exact', 'http.server.request.duration'), ('prometheus', 'http_server_request_duration_seconds'):
    assert until(lambda: c.post('/admin/otlp?names=' + names)[0] == 200, 30)
    status, text = send(8192)
    found = [c.query('count({"%s_%s"})' % (name, ending))[1]['data']['result'] for ending in ('count', 'bucket')]
    results[names] = [status] + [int(rows[0]['value'][1]) if rows else 0 for rows in found]
assert c.post('/admin/limits?name=agent&new_series_per_hour=10')[0] == 200
limited = send(8200)
size = sum(len(key) + len(value) for key, value in resource.items())
verdict(any(each != [200, 8192, 15 * 8192] for each in results.values()) or limited[0] != 200 or 'new series' not in limited[1],
        f'a body of {len(body(8192)) >> 10} KiB, with a resource of {size} bytes; its status, points and buckets are {results}; past the limit it gets {limited[0]}. {text[2:200]}')
