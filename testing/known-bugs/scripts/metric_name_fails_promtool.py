"""`promtool check metrics` objects to a gateway's metric whose name has the word "summary". --control leaves that metric out."""
import subprocess
from lib import CONTROL, Cluster, req, verdict

NAME = 'skerry_gateway_summary_bytes'
c = Cluster(n=(3, 1, 1, 1), regions=1)
status, page = req(c.http('g1'), 'GET', '/metrics')
assert status == 200, page
page = ''.join(line for line in page.splitlines(True) if not (CONTROL and NAME in line))
said = subprocess.run(['promtool', 'check', 'metrics'], input=page, text=True, capture_output=True).stderr
verdict(NAME in said, f'promtool says {said!r}')
