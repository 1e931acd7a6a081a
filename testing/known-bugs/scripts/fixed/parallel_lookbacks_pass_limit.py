"""Changes of lookbacks must be refused, or leave queries working. Ten are set at once, as a tool for configuration does.

In a second cluster they are set one by one under a wider rule, which is then removed.
In the control the ten are set one after another, and the wider rule stays.
"""
from lib import CONTROL, Cluster, bg, ms, q, verdict

rules = ['vendor=~"%s.*",model=~"%d.*"' % (vendor, k) for k, vendor in enumerate('abcdefghij')]
change = lambda rule, **more: c.post('/admin/lookback?' + q(match='{%s}' % rule, **more))[0]
answers = []
for name in 'parallel', 'removal':
    c = Cluster(name, n=(3, 1, 1, 1), regions=1)
    assert c.write(f'load,site=a kw=1 {ms()}')[0] == 204
    if name == 'removal':
        statuses = [change('kind="meter"', period='1h')] + [change('kind="meter",' + rule, period='20m') for rule in rules]
        statuses += [] if CONTROL else [change('kind="meter"', remove='true')]
    elif CONTROL:
        statuses = [change(rule, period='20m') for rule in rules]
    else:
        threads = [bg(change, rule, period='20m') for rule in rules]
        statuses = [thread.join() or thread.result for thread in threads]
    answers.append(c.query('sum(load_kw)'))
    print(name, statuses, str(answers[-1])[:200])
    c.down()
verdict(any(status != 200 for status, _ in answers), f'sum(load_kw) gets {answers[0][0]} after the ten changes, and {answers[1][0]} after the removal')
