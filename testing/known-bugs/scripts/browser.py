"""The console in a headless Chromium, driven through chromedriver's HTTP API. Needs Debian's `chromium` and `chromium-driver`."""
import json, tempfile
from lib import DATA, q, req, spawn, until

FLAGS = ('--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking '
         '--disable-component-update --disable-sync --window-size=1600,1400').split()
ENTER, LEFT, DOWN, CTRL = '\ue007', '\ue012', '\ue015', '\ue009'
EDITOR = 'document.getElementById("query").shadowRoot'


class Console:
    """The page of a cluster's gateway g1. `link` goes after the # of its address."""

    def __init__(self, cluster, **link):
        self.port, self.session = cluster.port + 95, ''
        home = tempfile.mkdtemp(dir=DATA)
        spawn(['chromedriver', f'--port={self.port}'], cluster.dir + '/logs/chromedriver.log', dict(HOME=home, TMPDIR=home, TZ='UTC'))
        assert until(lambda: req(self.port, 'GET', '/status')[0] == 200), 'chromedriver did not start'
        options = {'goog:chromeOptions': dict(args=[*FLAGS, f'--user-data-dir={home}/profile'])}
        self.session = '/session/' + self.call('/session', capabilities=dict(alwaysMatch=options))['sessionId']
        self.call('/url', url=f'{cluster.url()}/#{q(**link)}')
        assert until(lambda: self.text('#regions tr[data-key]') and self.js(f'return !!{EDITOR}')), 'the page did not load'

    def call(self, path, **body):
        status, text = req(self.port, 'POST', self.session + path, json.dumps(body), 120, {'Content-Type': 'application/json'})
        assert status == 200, text
        return json.loads(text)['value']

    def js(self, script, *args):
        return self.call('/execute/sync', script=script, args=args)

    def find(self, selector):
        return self.call('/element', using='css selector', value=selector)

    def text(self, selector):
        return self.js('return document.querySelector(arguments[0])?.innerText ?? ""', selector)

    def value(self, selector):
        return self.js('return document.querySelector(arguments[0]).value', selector)

    def act(self, element, what, **body):
        self.call(f'/element/{next(iter(element.values()))}/{what}', **body)

    def click(self, selector):
        self.act(self.find(selector), 'click')

    def fill(self, selector, text):
        self.act(self.find(selector), 'clear')
        self.act(self.find(selector), 'value', text=text)

    def choose(self, selector, text):
        """Picks an option of a list."""
        self.act(self.js('return [...document.querySelector(arguments[0]).options].find((o) => o.text === arguments[1])', selector, text), 'click')

    def mouse(self, *actions):
        self.call('/actions', actions=[dict(type='pointer', id='mouse', actions=actions)])

    def keys(self, text, held=''):
        down, up = (lambda key: dict(type='keyDown', value=key)), (lambda key: dict(type='keyUp', value=key))
        strokes = [stroke(key) for key in text for stroke in (down, up)]
        self.call('/actions', actions=[dict(type='key', id='keys', actions=[*map(down, held), *strokes, *map(up, held)])])

    def query(self):
        return self.js(f'return {EDITOR}.querySelector(".cm-content").textContent')

    def suggestions(self, left=0, seconds=30):
        """Puts the cursor so many characters before the end of the query, asks for suggestions, and returns them."""
        self.js(f'{EDITOR}.querySelector(".cm-content").focus()')
        self.keys('\ue010' + LEFT * left)
        self.keys(' ', held=CTRL)
        return until(lambda: self.js(f'return [...{EDITOR}.querySelectorAll(".cm-completionLabel")].map((e) => e.textContent)'), seconds) or []

    def accept(self, label):
        """Clicks a suggestion, and returns the query."""
        self.act(self.js(f'return [...{EDITOR}.querySelectorAll(".cm-completionLabel")].find((e) => e.textContent === arguments[0])', label), 'click')
        return self.query()

    def answer(self):
        """What the page says of the query, once it has run."""
        return until(lambda: (said := self.text('#query-note')) != 'Running…' and said)

    def run(self):
        self.click('#query-form .primary')
        return self.answer()

    def legend(self):
        return self.js('return [...document.querySelectorAll("#graph .u-label")].slice(1).map((e) => e.textContent)')
