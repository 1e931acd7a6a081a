"""`restore --match` brings a series back as it was (docs/backup.md), and a rollup keeps what showed.

A deleted meter is restored from a backup of raw points, into rolled-up times. Its pair's samples and their correction travel in
different requests, and the network holds the later ones until a changed rule has rolled up the first, or has had 90 s to. The control changes it afterwards.
"""
import http.client, http.server
from lib import CONTROL, Cluster, bg, ms, until, verdict

HOUR, READINGS = 3_600_000, 100_000
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1m'], opts={'s': '--deletion-delay 1s'})
start, backups = ms() // HOUR * HOUR - 240 * HOUR, c.store + '-backups'
assert c.write('\n'.join(f'm,site=s1,replica=a v=1 {start + i * 1000}' for i in range(1, READINGS + 1)))[0] == 204
assert c.write(f'm,site=s1 v=1001 {start + 60_000}')[0] == 204
assert c.run('backup', '--to', backups, '--url', c.url())[0] == 0
assert c.delete('m_v')[0] == 204
keep = lambda period: c.post(f'/admin/retention?period=3d&rollup=1h:{period}&grace=1s&confirm=true')[0] == 200
rolled_up = lambda: 0 < sum(map(len, c.export('m_v', rollups='last', end=(start + HOUR) // 1000)[1].values())) < 10
roll_up = lambda: keep('3y') and until(rolled_up, 180, 1)
passed = []


class Network(http.server.BaseHTTPRequestHandler):
    protocol_version = 'HTTP/1.1'

    def serve(self):
        body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
        if '/import' in self.path and body:
            if not CONTROL and len(passed) == 1:
                assert keep('3y')
                until(rolled_up, 90, 1)
            passed.append(len(body))
        connection = http.client.HTTPConnection('127.0.0.1', c.http('g1'))
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        answer = response.read()
        self.send_response_only(response.status)
        for header in response.getheaders():
            if header[0].lower() not in ('transfer-encoding', 'content-length'):
                self.send_header(*header)
        self.send_header('Content-Length', len(answer))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_POST = serve


bg(http.server.ThreadingHTTPServer(('127.0.0.1', 9390), Network).serve_forever)
assert keep('2y')
status, said = c.run('restore', '--from', backups, '--match', 'm_v', '--url', 'http://127.0.0.1:9390')
assert status == 0 and len(passed) > 1 and roll_up(), said
total = c.query('sum_over_time(m_v[2d])', time=(start + 48 * HOUR) // 1000)[1]['data']['result'][0]['value'][1]
verdict(float(total) != READINGS + 1000, f'the sum was {READINGS + 1000}, and is {total} after a restore in {len(passed)} requests')
