"""A token is added by a reload, and its sender's one batch is refused for good. SkerryDataLeftOut must fire on scrapes from before and after.
In the control the token is there from the start."""
import re
import time
from lib import CONTROL, Cluster, DATA, req, verdict

ADMIN, BATCH = 'a' * 32, 'b' * 32


def tokens(text):
    with open(DATA + '/tokens', 'w') as f:
        f.write(f'admin {ADMIN}\n' + text)


with open(DATA + '/secret', 'w') as f:
    f.write('s' * 64)
tokens(f'write {BATCH} name=nightly\n' if CONTROL else '')
c = Cluster(opts={role: f'--secret-file {DATA}/secret --tokens-file {DATA}/tokens' for role in 'lscg'}, start=False)
c.headers = {'Authorization': 'Bearer ' + ADMIN}
c.up()
tokens(f'write {BATCH} name=nightly\n')
assert c.post('/-/reload')[0] == 200


def scrape():
    time.sleep(2)
    found = re.search(r'^skerry_gateway_left_out_total\{token="nightly"\} (\S+)', req(c.http('g1'), 'GET', '/metrics', headers=c.headers)[1], re.M)
    return float(found[1]) if found else None


scrapes = [scrape(), scrape()]
assert c.post('/write', 'meter kwh=1,5\n' * 1000, headers={'Authorization': 'Bearer ' + BATCH})[0] == 400
scrapes += [scrape(), scrape()]
seen = [value for value in scrapes if value is not None]
verdict(not seen or seen[-1] <= seen[0], f'1,000 lines were refused between the second and third of these scrapes, in which increase() must find a rise: {scrapes}')
