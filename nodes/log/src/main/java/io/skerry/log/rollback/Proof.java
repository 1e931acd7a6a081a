package io.skerry.log.rollback;

import io.skerry.base.env.ObjectStore;
import io.skerry.log.state.Position;
import io.skerry.log.state.ProgressNote;
import io.skerry.log.state.TopicState;
import io.skerry.log.state.WitnessedCommits;
import io.skerry.logclient.Sighting;
import java.io.IOException;
import java.util.List;

/**
 * What {@link Witnesses} have seen a topic commit, and a log lacks.
 *
 * @param onGateways the commits that gateways found on their disks. They are not stored, so that an
 *     operator who restores a snapshot can withdraw them
 */
record Proof(List<Sighting> sightings, List<Position> commits, List<Position> onGateways)
    implements ProgressNotes.Note {
  static final Proof NONE = new Proof(List.of(), List.of(), List.of());

  boolean isEmpty() {
    return sightings.isEmpty() && commits.isEmpty() && onGateways.isEmpty();
  }

  boolean isOnlyOnGateways() {
    return sightings.isEmpty() && commits.isEmpty() && !onGateways.isEmpty();
  }

  /** The part that this state lacks. */
  Proof beyond(TopicState state) {
    return new Proof(
        sightings.stream().filter(seen -> seen.isAheadOf(state.region(seen.region()))).toList(),
        commits.stream().filter(commit -> !state.lineage().holds(commit)).toList(),
        onGateways.stream().filter(commit -> !state.lineage().holds(commit)).toList());
  }

  /** Puts it in the store, where it outlives both the witnesses and this replica. Blocks. */
  @Override
  public void store(ObjectStore store, int topic) throws IOException {
    WitnessedCommits.store(store, topic, commits);
    if (!sightings.isEmpty()) {
      new ProgressNote(
              sightings.stream()
                  .map(
                      seen ->
                          new ProgressNote.Region(seen.region(), seen.epoch(), seen.nextSequence()))
                  .toList())
          .store(store, topic);
    }
  }

  String example() {
    if (sightings.isEmpty()) {
      Position commit = (commits.isEmpty() ? onGateways : commits).getFirst();
      return "a write at entry %d of term %d".formatted(commit.index(), commit.term());
    }
    Sighting seen = sightings.getFirst();
    return "region %d at epoch %d and entry %d"
        .formatted(seen.region(), seen.epoch(), seen.nextSequence() - 1);
  }
}
