"""docs/querying.md: "A series of any length is streamed in parts ... in about 2 MiB for each scan thread, or 3 MiB with long strings."

One point, a text of 126 KB at a fixed time, is overwritten 235 times. Until the next flush, its export gets 422: the scan keeps
the text of every overwritten value. With --control each value has its own time, so there is 235 times as much to export.
"""
from lib import CONTROL, Cluster, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, opts={'c': '--balance off', 's': '--scan-memory 256MiB'})  # The default, without --small.
for version in range(235):
    assert c.write(f'config,k=a text="{str(version).ljust(126_000, "x")}" {version if CONTROL else 0}')[0] == 204
status, found = c.export('config_text')
right = status == 200 and any(text.startswith('234x') for points in found.values() for text in points.values())
verdict(not right, f'the export got {status}' + ('' if status == 200 else ': ' + found.strip()))
