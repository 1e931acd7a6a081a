package io.skerry.log.rollback;

import io.skerry.base.env.ObjectStore;
import io.skerry.log.state.Position;
import io.skerry.log.state.ProgressNote;
import io.skerry.log.state.TopicState;
import io.skerry.log.state.WitnessedCommits;
import io.skerry.logclient.Sighting;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** What {@link Witnesses} have seen a topic commit, and a log lacks. */
record Proof(List<Sighting> sightings, List<Position> commits) implements ProgressNotes.Note {
  static final Proof NONE = new Proof(List.of(), List.of());

  boolean isEmpty() {
    return sightings.isEmpty() && commits.isEmpty();
  }

  /** The part that this state lacks. */
  Proof beyond(TopicState state) {
    return new Proof(
        sightings.stream().filter(seen -> seen.isAheadOf(state.region(seen.region()))).toList(),
        commits.stream().filter(commit -> !state.lineage().holds(commit)).toList());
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
                  .toList(),
              Optional.empty())
          .store(store, topic);
    }
  }

  String example() {
    if (sightings.isEmpty()) {
      return "a write at entry %d of term %d"
          .formatted(commits.getFirst().index(), commits.getFirst().term());
    }
    Sighting seen = sightings.getFirst();
    return "region %d at epoch %d and entry %d"
        .formatted(seen.region(), seen.epoch(), seen.nextSequence() - 1);
  }
}
