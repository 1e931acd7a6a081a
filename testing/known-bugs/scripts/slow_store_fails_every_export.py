"""W2, W5, docs/querying.md (Export): a slow store costs time. 481d6b1d is to make one that takes over 12 s for each answer usable again.

The store answers each read of a file after 13 s. Every call gives up its first attempt at 12 s, and so takes 25 s, while an export gives up
at 15 s. So exports of an uncached file fail again and again. 0.5.0 answers in 26 s. --control: the store takes 11 s.
"""
import shutil, time
from lib import CONTROL, Cluster, ms, until, verdict

c = Cluster(n=(3, 1, 1, 1), regions=1, s3=True)
assert c.write(f'm v=1 {ms()}')[0] == 204 and c.post('/admin/flush')[0] == 200
c.kill('s1')
shutil.rmtree(c.dir + '/s1')
# The node must not get the file before it is asked for.
c.proxy.rule = lambda method, path: 403 if method == 'GET' and path.endswith('.data') else None
c.up()
assert until(lambda: c.write(f'other v=1 {ms()}')[0] == 204)
c.proxy.rule = lambda method, path: time.sleep(11 if CONTROL else 13) if method == 'GET' and path.endswith('.data') else None
answers = []
while len(answers) < 6 and 200 not in [status for status, _ in answers]:
    answers.append(c.export('m_v'))
verdict(answers[0][0] != 200, f'exports got {[status for status, _ in answers]}; the first said {answers[0][1]}')
