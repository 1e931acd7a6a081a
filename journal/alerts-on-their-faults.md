# Testing that each alert fires

The shipped rules were checked with `promtool`, on series that the test made up. That missed [refusals that were never counted](bugs/overload_503s_not_counted.md), since the rule was right and the metric wrong.

`AlertsFireTest` has a real Prometheus scrape real processes. For each of the 25 alerts it causes the fault, and keeps it up until the alert fires, so nothing depends on a chance meeting. `ExampleAlertsTest` fails if an alert has no fault there.

The rules are the shipped file, with three changes: each `for` is cut to seconds, rates are over 15 s, and the threshold for topics follows the test's `--topic-budget`. So the test does not show that the shipped durations suit real faults.
It checks for false alarms only on the idle cluster, before the first fault.

Overload is a gateway that gets no CPU for 3 s while a request waits. A flood would depend on the machine's speed.

**Wrong guesses.** The first version expected `SkerryNoActiveController` when topic 0 loses its quorum. A controller that is already active goes on reporting that, for the two minutes that the test waited.
`SkerryTopicWithoutLeader` fires for that fault, and the test now kills the controller.
It also expected `SkerryTopicLeaderWaits` from disks that were older than a change of members. Those elect no leader, so `SkerryTopicWithoutLeader` fires.

The test found no alert that fails to fire.
