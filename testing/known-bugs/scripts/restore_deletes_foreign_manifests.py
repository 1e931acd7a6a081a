"""`restore` takes a target that is not empty, and deletes other programs' files in its `manifests/` folder.

Promised: restore makes a cluster "in an empty store" (docs/backup.md), and "stray files in a store are ignored"
(docs/deploying.md).

What happens: to clear away an interrupted run, restore deletes every object under manifests/, whatever its name. A
directory or bucket prefix that has Kubernetes or inventory manifests there loses them, with exit 0 and no word.

--control calls the folder `deploy`.
"""
import os
from lib import CONTROL, Cluster, DATA, ms, verdict

c = Cluster()
assert c.write(f'm v=1 {ms()}')[0] == 204
assert c.run('backup', '--url', c.url(), '--to', DATA + '/backups')[0] == 0
c.down()

foreign = DATA + '/target/' + ('deploy' if CONTROL else 'manifests') + '/prod/grafana.yaml'
os.makedirs(os.path.dirname(foreign))
with open(foreign, 'w') as file:
    file.write('kind: Deployment\n')
code, _ = c.run('restore', '--from', DATA + '/backups', '--store', DATA + '/target')
verdict(not os.path.exists(foreign), f'restore exits with {code}; the foreign file is ' + ('still there' if os.path.exists(foreign) else 'deleted'))
