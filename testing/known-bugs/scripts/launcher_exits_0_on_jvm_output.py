"""A node's command runs the node, or exits with a code that says why not; 0 means done (docs/commands.md).

The launcher asks a short JVM for the node's options, and takes any output that does not begin with -XX: for a help text. A JVM prints its
warnings and logs on the same stream. So with one line of those the launcher prints the options and exits 0 without starting anything,
which the systemd unit counts as a clean stop, and does not restart.
The control leaves JAVA_TOOL_OPTIONS unset.
"""
from lib import CONTROL, Cluster, until, verdict

c = Cluster(n=(3, 1, 1, 1), start=False)
if not CONTROL:
    c.env_of['s1'] = {'JAVA_TOOL_OPTIONS': '-verbose:gc'}
for id in c.ids:
    c.start(id)
assert until(lambda: c.ready('c1') and (c.ready('s1') or not c.alive('s1')), 120)
code = c.p['s1'].poll()
verdict(code == 0, 's1 runs' if code is None else f's1 never started, and its command exited with {code} after printing {c.log("s1").splitlines()[:3]}')
