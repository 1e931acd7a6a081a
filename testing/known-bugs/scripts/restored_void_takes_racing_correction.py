"""`restore --match` of a pair's backup from 0.8.0 removes a correction that is written between its look at the cluster and its import.

In 0.8.0 a replica's sample had replaced a reading without the label. --control corrects just before the restore.
"""
from lib import BIN, CONTROL, DATA, Cluster, StoreProxy, ms, pass_through, release, release_0_8, until, verdict

c, at = Cluster(n=(3, 1, 1, 1), regions=1, bin=release_0_8(), init=['--replica-label', 'replica']), ms() - 3_600_000
assert until(lambda: c.write(f'meter kw=1 {at}')[0] == 204, 30)
assert c.write('\n'.join(f'meter,replica=a kw=2 {at + 15_000 * n}' for n in range(4)))[0] == 204
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
pass_through(c, release(), BIN)
link, imports, corrected = StoreProxy(c.port + 93, c.http('g1')), [], []


def correct():
    if not corrected:
        corrected.append(c.write(f'meter kw=77 {at}')[0])


def rule(method, path):
    if '/api/v1/import' in path:
        imports.append(path)
        if len(imports) == 2:  # the first is empty
            correct()


if CONTROL:
    correct()
link.rule = rule
code, text = c.run('restore', '--from', DATA + '/backups', '--match', 'meter_kw', '--url', f'http://127.0.0.1:{link.port}')
assert code == 0 and corrected == [204], (text, corrected)
shown = [points.get(at) for points in c.export('meter_kw')[1].values()]
verdict(shown != [77], f'the correction was 77, and the series shows {shown}')
