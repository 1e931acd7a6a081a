"""vmctl sends 200,000 samples at a time. With long labels, a batch that all goes to one region gets 413, though its body is 4 MB.

A gateway spells out the labels for each point, and a region's share of a request may take 48 MiB. The control spreads the series over sites.
"""
import json
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), init=['--partition-by', 'site'], small=False)
times = list(range(ms() - 500, ms()))[:500]
body = ''.join(json.dumps(dict(metric={'__name__': 'm', 'site': f's{n * CONTROL}', 'id': f'{n:0480}'}, values=[1] * 500, timestamps=times)) + '\n' for n in range(400))
status, text = until(lambda: (answer := c.post('/api/v1/import', body))[0] != 503 and answer)
verdict(status != 204, f'{status} {text}')
