"""`skerry export` then `import` is an exact copy, and the changelog lists what to mind during an upgrade.

One gateway still runs 0.4.0, as it does until the last step of an upgrade, or after a rollback. It ignores `exact=true`, and the command does
not notice. Both commands exit 0, and the copy has lost one of two points in a millisecond. The control exports through the upgraded gateway.
"""
from lib import BIN, CONTROL, Cluster, DATA, OLD_BIN, ms, q, req, verdict

c = Cluster(n=(3, 1, 1, 2), bin=OLD_BIN, start=False)
c.bin, c.bin_of = BIN, {'g2': OLD_BIN}
c.up()
t = ms() * 10**6
assert c.post('/write', f'pmu hz=50.01 {t}\npmu hz=49.98 {t + 250_000}\npmu trips=7i {t}')[0] == 204
read = lambda: sorted(req(c.http('g1'), 'GET', '/api/v1/export?' + q(match='{__name__=~"pmu_.+"}', precision='ns', exact='true'))[1].splitlines())
before, file = read(), DATA + '/pmu.jsonl'
exported = c.run('export', '{__name__=~"pmu_.+"}', '-o', file, '--url', c.url('g1' if CONTROL else 'g2'))
if exported[0]:
    verdict(False, f'the export was refused: {exported}')
assert c.delete('{__name__=~"pmu_.+"}')[0] == 204
imported = c.run('import', file, '--url', c.url('g1'))
print(exported, imported, *before, *read(), sep='\n')
verdict(read() != before, f'export and import exit {exported[0]} and {imported[0]}, and the copy is {"exact" if read() == before else "not exact"}')
