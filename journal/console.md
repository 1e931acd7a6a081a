# The console: say the cause, and keep still

## The problem

With two of three log nodes killed, the console showed "Regions served 48 of 48" and a write rate
while every write failed. Each figure was true of its own layer: storage nodes still led their
regions, and rates are smoothed. Write errors blamed memory, because that is what a gateway sees when
nothing is acknowledged.

## Where the diagnosis lives

| Option | Why not |
| --- | --- |
| In the page's script, from the listings | `status` and the errors would each need their own copy |
| In the gateway, by asking the log nodes | It has no log client, and each gateway would poll each topic |
| **In the controller, which hears every node** | Chosen. With no controller the gateway can only name both possible causes |

`Problems` is a pure function of the views, and tells each cause once. While a topic is blocked, the
controller sends its sentence to the gateways every second, for their 503s and 504s. It changes no
decision. Refusing at once would spare clients a wait that we measured at 22 s, but a controller that
is merely cut off from the log would then stop healthy writes.

The first wording kept the gateway's symptom in brackets, and a real outage showed it still saying
"over its share of memory". It is now left out when every topic is blocked. The same trial showed
reads blaming a storage node, so they get the sentence too.

A new controller knows no topic's leader for a moment. So a topic counts as blocked only once each of
its voters has reported or is down.

A node's count of regions came from the balancer, which counts a region at its destination from the
start of a move. The view now counts it where the list of regions shows it.

## Libraries

The chart is uPlot and the editor CodeMirror 6, unpacked from WebJars at build time and loaded through
an import map, so the build still needs only a JDK and Maven.

Prometheus' own `codemirror-promql` was the first choice, for its grammar and linter. We found no
WebJar of it. From npm it would have made Node.js a requirement of every build, the first run of
`bin/skerry` included. So the tokens and completions are about 80 lines of ours, and a syntax error
shows only when the query is run. If a WebJar appears, it should replace `completion.js`.

CodeMirror adds a style element, which the page's security policy refuses. Inside a shadow root it
uses a constructed style sheet instead, so the policy did not have to allow inline styles.

## Refreshing

Replacing each table every 2 s dropped focus and selection, and lost a click whose press and release
met different elements. Updating cells in place is not enough, because rows are sorted by load and
moving a row also drops its focus. So rows are matched by key, others move around the one that is in
use, the order holds while the pointer moves over a table, and nothing changes while a button is down.

## A freeze must not hide an outage

That rule was too wide. A selection anywhere froze every text it touched, so after "select all" the page
never showed an outage. Now only a table's figure stands still, and only for 10 s after it is selected.

The banner had two faults of its own, both in the controller. A first split takes a topic that has no leader yet, which
counted as blocked: a topic now counts only once its first region has been led. And a log node that had started but
not yet reported made the controller unsure for 2 s, which it showed as health: a blocked topic now stays so until it serves.

## Six faults found in a browser

Each has a test that failed without its fix.

| Fault | Fix | Why that one |
| --- | --- | --- |
| A misspelt site gave a region, with its Move button | The page also asks whether the series is stored, for up to 3 s | `/admin/locate` reads nothing when it has every partition label, so that it answers while the region is down. That stays |
| A first split's new topic was red for 2 s | A topic with no region is `starting`, and is left out of the problems and the count | A grace period would also delay real alarms |
| A pick was ignored while a list of 12,000 values was fetched again | The old list is dimmed | The editor's library dims only a selected row, and we select none |
| A pick inside a misspelt name left its tail | A metric or label replaces the whole name, if a part of it is before the cursor | [An earlier fix](bugs/console_completion_eats_neighbour.md) spared every tail. That is right only for functions, which are typed before a metric |
| The Drain button covered the wait | Addresses wrap | |
| A failed refresh gave no reason beside a warning | Only a blocking problem stands in for the reason | |

`ConsoleQueryTest` failed by chance, since a new list lies outside the window until it has been measured, and the test clicked there. It now waits until the list is in view.
