"""The changelog's step for a renamed bucket can never finish if a series in the bucket has both a tag `rp` and a tag `exported_rp`.

Its `sed` gives such a line `exported_rp` twice, where a gateway gives `exported_exported_rp`. --control gives the second tag another name.
"""
import os, re, subprocess
from lib import BIN, CONTROL, ENV, OLD_BIN, Cluster, ms, verdict

changelog = open(os.path.join(os.path.dirname(BIN), '..', 'CHANGELOG.md')).read()
step = re.search(r'''`([^`]*skerry export '\{db="grid/raw"\}'[^`]*)`''', changelog)[1]
c = Cluster(n=(3, 1, 1, 1), regions=1, bin=OLD_BIN)
lines = f'm,rp=x,{"point" if CONTROL else "exported_rp"}=y v=1 {ms()}\nplain v=1 {ms()}'
assert (done := c.post('/api/v2/write?precision=ms&bucket=grid/raw', lines))[0] == 204, done
for id in c.ids:
    c.terminate(id)
    c.bin_of[id] = BIN
    c.up()
c.bin = BIN
assert c.run('upgrade', '--finalize', '--url', c.url())[0] == 0
done = subprocess.run(['bash', '-c', step], env={**ENV, 'PATH': os.path.dirname(BIN) + ':' + ENV['PATH']}, cwd=c.dir, capture_output=True, text=True)
status, series = c.export('{db="grid",rp="raw"}')
assert status == 200, series
verdict(len(series) != 2, f'{len(series)} of 2 series were moved: {(done.stdout + done.stderr).splitlines()[-1]}')
