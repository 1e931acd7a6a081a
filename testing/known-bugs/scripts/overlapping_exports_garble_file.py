"""Two exports to one file share its `.part`, and the one that exits 0 leaves a garbled file.

Promised (docs/commands.md): "`export` gives its file its name only once it is complete"; a short export never looks complete.

What happens: an export is slow, and the next run of the same job starts. Both write FILE.part. The second truncates it, and
the first goes on at its own offset, renames the file and exits 0. Here the second is stopped, so the file has a hole of zeros.

--control gives the second run another file.
"""
import os, signal, time
from lib import BIN, CONTROL, Cluster, DATA, ms, spawn, until, verdict

c = Cluster()
now = ms() - 3600_000
for batch in range(30):
    assert c.write('\n'.join(f'm,meter=m{batch}-{i} v="{"x" * 1000}" {now}' for i in range(1000)))[0] == 204
file = DATA + '/out.jsonl'


def parts():
    return [os.path.getsize(f'{DATA}/{name}') for name in os.listdir(DATA) if name.startswith('out.jsonl')]


def export(to):
    return spawn([BIN, 'export', 'm_v', '--url', c.url(), '-o', to], DATA + '/export.log')


first = export(file)
assert until(lambda: sum(parts()) > 10_000_000, 60, .001)
first.send_signal(signal.SIGSTOP)  # slow
time.sleep(.5)
before = parts()
second = export(DATA + '/other.jsonl' if CONTROL else file)
until(lambda: parts() != before or second.poll() is not None, 15, .001)
second.kill()
second.wait()
first.send_signal(signal.SIGCONT)
code = first.wait()

content = open(file, 'rb').read() if os.path.exists(file) else b''
lines, zeros = content.count(b'\n'), content.count(0)
verdict(code == 0 and (lines != 30_000 or zeros > 0), f'the first export exits with {code}; its file has {lines} of 30000 lines, and {zeros} zero bytes')
