"""As PID 1, as in a container without an init, a node ignores a SIGTERM that comes while its launcher runs, and goes on to serve.

Promised (O7, O9): SIGTERM ends a node within 30 s, with 143. In the control the signal comes once the node is ready.
"""
import os, signal, time
from lib import CONTROL, DATA, Cluster, spawn, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
p = spawn(['unshare', '--pid', '--fork', '--kill-child', *c.command('g2')], DATA + '/g2.log')
time.sleep(.1)
assert not CONTROL or until(lambda: c.ready('g2'))
os.kill(int(until(lambda: open(f'/proc/{p.pid}/task/{p.pid}/children').read())), signal.SIGTERM)
until(lambda: p.poll() is not None, 35)
verdict(p.poll() is None, f'the exit code is {p.poll()}; ready: {c.ready("g2")}')
