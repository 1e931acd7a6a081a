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
