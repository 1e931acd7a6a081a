# HA pairs: a change of the replica label

An independent test of [the matchers on the replica label](ha-pairs-by-timestamps.md#a-matcher-on-the-label-selects-copies) changed the setting while data was stored.

## A delete by a former label

After the label was ended or renamed, `{replica!="a"}` was an ordinary condition. The pair's series has no such label, so the delete took both copies.

The settings now remember each name, and the gateway refuses a delete whose conditions on a former label all accept the empty value. Only those can take a series that lacks the label.

- **Acting on the copies** was set aside on paper. A mark does not say which label it came from. With `host` set by mistake and then `replica`, a delete of `{host=~".+"}` would take every pair's data,
  and a dashboard's `{host=~".*"}` would sum both copies. Reads so stay as they were.
- **Refusing every condition on the name** would bar deletes by an ordinary label for good, after one mistake.
- **One change in the controller** would be atomic, but the controller does not know the row format, where the setting is declared. So the gateway first notes the old and the new name, and then sets the label.
  A failure between them leaves a name noted that was never in force, which only refuses more.

0.6.0 noted no names, so one that it ended is unknown. `PairCopiesTest.aDeleteByAFormerLabelNeverTakesBothCopies` failed without the change.

## A series that is stored twice

A series from before the label was set has it in its key. Its later copy has a mark instead, and may be in another region. A matcher gave both under the same labels, and a `sum` added them for one lookback.
Storage nodes aggregate, so the gateway never saw the two.

A query with such a matcher now first asks, by a listing of one metric name, whether its selectors find the label stored the ordinary way in their ranges. If so, it asks the same of marks. Only if both are there does the gateway plan it again
without push-down. It then joins series with equal labels, and refuses the query if one step has two values. A query without the matcher does nothing new, and one with it makes one more round trip.

On one machine, with 20,000 such series in eight regions, a `sum` that took this way had medians of 130 to 180 ms in 25 queries. That of the joined series took 165 ms. The machine was shared.

These were set aside on paper:

- **Merging the raw points on the gateway** would answer at every step. But a month's `rate` across the change would hold every point, and not one value for each step, so sound queries would fail for memory.
- **No push-down for any matcher on the label** needs no listing, but every cluster would pay for it for good.
- **Noting the time of the change** tells nothing of backfills, or of a label that 0.6.0 set.

A look-up, a range selector and a remote read hold their whole answer, and join it too. An export still gives the series twice. Each point shows once, and an import joins them. An export streams each region's answer, so to join them it would have to hold or sort all series.
The gateway's temporary space is bounded, so that would refuse the large exports that work today, to spare them a repeated line.
`PairCopiesTest.aSeriesFromBeforeTheLabelWasSetNeverCountsBesideItsCopy` failed without the change.
