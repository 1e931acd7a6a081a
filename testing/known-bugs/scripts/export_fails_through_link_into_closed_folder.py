"""`export -o LINK` fails if the link's target is a writable file in a folder that is not writable.

Promised (docs/commands.md): `export -o` writes the file, as 0.5.0 did here.
Happens: the draft is made beside the target, so the command exits with 1 and leaves the target as it was. In the control the folder is writable.
"""
import os, subprocess
from lib import BIN, CONTROL, DATA, ENV, Cluster, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1)
assert c.write('meter,site=north voltage=230.4')[0] == 204
folder, link = DATA + '/closed', DATA + '/out.jsonl'
os.mkdir(folder)
open(folder + '/target', 'w').close()
os.symlink(folder + '/target', link)
os.chmod(folder, 0o755 if CONTROL else 0o555)
# Root has to give up its right to write everywhere.
done = subprocess.run(['setpriv', '--inh-caps=-all', '--bounding-set=-dac_override', BIN, 'export', 'meter_voltage', '--url', c.url(), '-o', link],
                      env=ENV, capture_output=True, text=True)
said = (done.stdout + done.stderr).strip()
assert done.returncode == 0 or folder in said, said
verdict('230.4' not in open(link).read(), f'export exits with {done.returncode}: {said}')
