"""An HA pair polls daily, 40 minutes apart, with an interval of an hour declared. A long export over HTTP has each poll twice, and no warning.

Promised (docs/ha-pairs.md): a pair reads as one series, or the answer warns or fails. The control's export is short enough for the header.
"""
import http.client, urllib.parse, urllib.request

from lib import CONTROL, Cluster, ms, until, verdict

DAY, APART = 86_400_000, 40 * 60_000
METERS = 1 if CONTROL else 500
c = Cluster(n=(3, 1, 1, 1), regions=1, init=['--replica-label', 'replica', '--replica-interval', '1h'])
t0 = ms() - 30 * DAY
lines = '\n'.join(f'meter,id={m},replica={r} kwh=1 {t0 + DAY * n + APART * (r == "b")}' for m in range(METERS) for n in range(30) for r in 'ab')
assert until(lambda: c.write(lines)[0] == 204, 30)
with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(c.url() + '/api/v1/export?format=csv&match[]=meter_kwh') as answer:
    try:
        rows, warning = len(answer.read().splitlines()) - 1, urllib.parse.unquote_plus(answer.headers.get('skerry-warnings', ''))
    except (http.client.IncompleteRead, ConnectionError) as broken:
        assert not CONTROL and c.export('meter_kwh', rare_polls='accept')[0] == 200
        verdict(False, f'the export breaks off: {type(broken).__name__}')
verdict(rows != 30 * METERS and 'count twice' not in warning, f'{30 * METERS} polls give {rows} rows, with the warning {warning!r}')
