"""`skerry import` refuses series that `skerry export` wrote, so the two are not an exact copy.

Promised (docs/commands.md, import and export): "An export to JSON lines and its import are an exact copy."

Three series get 204 from line protocol, and are left out whole by the import of their own export:
- one with a point from a meter whose clock was never set (20 days after 1970). The import takes that time for seconds, and leaves out
  the series' good points with it;
- one whose measurement and field are each within 1,024 bytes, but not together;
- one with 256 tags, and the label `db` from its URL.

--control: the same series without those three traits.
"""
from lib import CONTROL, Cluster, DATA, ms, verdict

source, target = Cluster('source', 9400), Cluster('target', 9500)
T = ms() - 60_000
size, tags, odd_time = (100, 200, T - 1) if CONTROL else (600, 256, 20 * 86_400_000)
lines = [f'unset_clock kwh=0 {odd_time}', *(f'unset_clock kwh={n} {T + n}' for n in range(100)),
         f'{"m" * size} {"f" * size}=1 {T}', 'many,' + ','.join(f't{n}=x' for n in range(tags)) + f' v=1 {T}']
status, text = source.post('/write?precision=ms&db=grid', '\n'.join(lines))
assert status in (204, 400), (status, text)  # to refuse them when they are written would be a fix too

assert source.run('export', '{db="grid"}', '-o', DATA + '/all.jsonl', '--url', source.url())[0] == 0
code, output = source.run('import', DATA + '/all.jsonl', '--url', target.url())
original, copy = source.export('{db="grid"}')[1], target.export('{db="grid"}')[1]
verdict(original != copy, f'{len(copy)} of {len(original)} series were copied, and the import exited with {code}: {output.splitlines()[-1]}')
