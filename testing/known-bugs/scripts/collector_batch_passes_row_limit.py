"""Any gateway takes OTLP (docs/writing.md), and a passing condition never gets a 4xx, since agents drop those.

OpenTelemetry's collector, with its default `batch` processor, sends up to 8,192 data points at once, and never splits or repeats a
request that got 413. Skerry copies every attribute of the resource into each bucket's row, and counts all of that against
48 MiB. So 4,000 ordinary histogram points, from 20 Java services that report at the same moment, are dropped whole, though the
request is under a third of the 8 MiB that OTLP may have. The manual lists the limit on rows, but no settings for a collector.
The control sends the same points in two requests.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

RESOURCE = {  # what the Java agent adds by itself
    'container.id': 'c' * 64, 'host.arch': 'amd64', 'host.name': 'billing-7d9f8c6b5-x2x7k', 'os.description': 'Linux 6.1.0-28-amd64', 'os.type': 'linux',
    'process.command_args': '["/opt/java/openjdk/bin/java","-javaagent:/otel/opentelemetry-javaagent.jar","-jar","/app/billing.jar"]',
    'process.executable.path': '/opt/java/openjdk/bin/java', 'process.pid': '1', 'process.runtime.name': 'OpenJDK Runtime Environment',
    'process.runtime.description': 'Eclipse Adoptium OpenJDK 64-Bit Server VM 21.0.5+11-LTS', 'process.runtime.version': '21.0.5+11-LTS',
    'service.name': 'billing', 'service.version': '1.4.2', 'telemetry.distro.name': 'opentelemetry-java-instrumentation', 'telemetry.distro.version': '2.10.0',
    'telemetry.sdk.language': 'java', 'telemetry.sdk.name': 'opentelemetry', 'telemetry.sdk.version': '1.44.1'}
BOUNDS = [.005, .01, .025, .05, .075, .1, .25, .5, .75, 1, 2.5, 5, 7.5, 10]
attributes = lambda pairs: [dict(key=k, value=dict(stringValue=v)) for k, v in pairs.items()]


def service(instance):
    points = [dict(attributes=attributes({'http.request.method': 'GET', 'http.route': f'/api/v1/r{route}', 'http.response.status_code': '200',
                                          'url.scheme': 'http', 'network.protocol.version': '1.1'}),
                   timeUnixNano=str(at * 10**6), count=15, sum=3, explicitBounds=BOUNDS, bucketCounts=[1] * 15) for route in range(200)]
    metric = dict(name='http.server.request.duration', unit='s', histogram=dict(aggregationTemporality=2, dataPoints=points))
    return dict(resource=dict(attributes=attributes({**RESOURCE, 'service.instance.id': f'{instance:036}'})),
                scopeMetrics=[dict(scope=dict(name='io.opentelemetry.tomcat-10.0', version='2.10.0-alpha'), metrics=[metric])])


c = Cluster(n=(3, 1, 1, 1))
at = ms()
answers = []
for batch in (range(10), range(10, 20)) if CONTROL else (range(20),):
    body = json.dumps(dict(resourceMetrics=list(map(service, batch))), separators=(',', ':'))
    status, text = until(lambda: (answer := c.post('/v1/metrics', body, headers={'Content-Type': 'application/json'}))[0] < 500 and answer, 90, 1)
    answers.append(f'{len(body) >> 10} KiB got {status} {text}')
stored = len(c.export('http_server_request_duration_seconds_count')[1])
verdict(stored != 4000, f'{stored} of 4000 histograms are stored: {answers}')
