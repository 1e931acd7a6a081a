package io.skerry.log.state;

import io.skerry.base.Invariant;
import io.skerry.base.bytes.Slice;
import io.skerry.base.env.Address;
import io.skerry.logclient.AppendRecords;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.Owner;
import io.skerry.logclient.RegionState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine. Every replica judges the same committed entries in the same order,
 * so no judgement is ever undone, and every answer tells of committed state alone.
 */
public final class TopicState {
  private static final int TERMS_REMEMBERED = 64;

  private final TopicRegions regions;
  private final long[] epochs;
  private final long[] nextSequences;

  /** No snapshot has these, so all of its entries count as not routine. */
  private final long[] routineAfter;

  private final Owner[] owners;
  private final Checkpoint[] checkpoints;
  private final ArrayDeque<Position> termEnds;
  private Position applied;
  private Membership membership;

  /** What judging an entry does to the stored records. */
  public interface Effects {
    Effects NONE = new Effects() {};

    /** The record under the cursor is its region's next. */
    default void onStored(int place, AppendRecords record) {}

    /** It is refused, or repeats one that is in files. */
    default void onDiscarded(AppendRecords record) {}

    /** The region's entries up to this sequence are in files. */
    default void onFlushed(int place, long sequence) {}
  }

  /**
   * How an entry was judged.
   *
   * @param refused the regions with a record that met another epoch or left a gap
   * @param fenced how many records or checkpoints came from a deposed owner
   */
  public record Verdict(Set<Integer> refused, int fenced) {
    static final Verdict CLEAN = new Verdict(Set.of(), 0);
  }

  public TopicState(TopicRegions regions, Snapshot snapshot) {
    Invariant.check(snapshot.regions().size() == regions.count(), "a snapshot fits its topic");
    this.regions = regions;
    applied = snapshot.position();
    termEnds = new ArrayDeque<>(snapshot.termEnds());
    membership = snapshot.membership();
    List<RegionState> states = snapshot.regions();
    epochs = states.stream().mapToLong(RegionState::epoch).toArray();
    nextSequences = states.stream().mapToLong(RegionState::nextSequence).toArray();
    owners = states.stream().map(RegionState::owner).toArray(Owner[]::new);
    checkpoints = states.stream().map(RegionState::checkpoint).toArray(Checkpoint[]::new);
    routineAfter = states.stream().mapToLong(state -> state.nextSequence() - 1).toArray();
    IntStream.range(0, checkpoints.length)
        .forEach(place -> setCheckpoint(place, checkpoints[place]));
  }

  public Position applied() {
    return applied;
  }

  public Lineage lineage() {
    return new Lineage(Stream.concat(termEnds.stream(), Stream.of(applied)).toList());
  }

  /** Whether a log that has the position cannot also have all that was applied here. */
  public boolean contradicts(Position position) {
    return position.term() != applied.term()
        && (position.index() > applied.index()
            ? position.term() < applied.term()
            : !lineage().holds(position));
  }

  /** The latest committed membership. */
  public Membership membership() {
    return membership;
  }

  /** A region's state. One of another topic looks as if it had never been claimed. */
  public RegionState region(int region) {
    int place = regions.placeOf(region);
    return place < 0 ? RegionState.INITIAL : at(place);
  }

  /** See {@link io.skerry.logclient.Log.Confirmation}. */
  public long routineAfter(int region) {
    int place = regions.placeOf(region);
    return place < 0 ? Long.MAX_VALUE : routineAfter[place];
  }

  private void setCheckpoint(int place, Checkpoint checkpoint) {
    checkpoints[place] = checkpoint;
    if (checkpoint.sealed()) {
      routineAfter[place] = Long.MAX_VALUE;
    }
  }

  private RegionState at(int place) {
    return new RegionState(epochs[place], owners[place], nextSequences[place], checkpoints[place]);
  }

  /** Where the owners of the topic's regions listen, each once. */
  public List<Address> ownerAddresses() {
    return Arrays.stream(owners)
        .filter(owner -> !owner.equals(Owner.NONE))
        .map(Owner::address)
        .distinct()
        .toList();
  }

  public Snapshot snapshot() {
    return new Snapshot(
        applied,
        List.copyOf(termEnds),
        membership,
        IntStream.range(0, epochs.length).mapToObj(this::at).toList());
  }

  /**
   * Applies the next entry, and returns its records with zeros for the entries that are refused or
   * in files. Each replica journals these, and their points may have been erased since.
   */
  public Slice applyAndBlank(long term, Slice records) {
    Blanker blanker = new Blanker(records);
    var _ = apply(new Entry(term, new Command.Records(records)), blanker);
    return blanker.copy == null ? records : Slice.of(blanker.copy);
  }

  private static final class Blanker implements Effects {
    private final Slice records;
    private byte @Nullable [] copy;

    Blanker(Slice records) {
      this.records = records;
    }

    @Override
    public void onDiscarded(AppendRecords record) {
      byte[] bytes = copy == null ? records.toArray() : copy;
      int base = records.offset();
      Arrays.fill(bytes, record.entryOffset() - base, record.end() - base, (byte) 0);
      copy = bytes;
    }
  }

  /** Whether every record repeats one that its region's present epoch has committed. */
  public boolean hasStored(Slice records) {
    AppendRecords cursor = new AppendRecords();
    for (cursor.reset(records); cursor.next(); ) {
      RegionState region = region(cursor.region());
      if (cursor.epoch() != region.epoch() || cursor.sequence() >= region.nextSequence()) {
        return false;
      }
    }
    return true;
  }

  /** Judges the entry after {@link #applied}. */
  public Verdict apply(Entry entry, Effects effects) {
    if (entry.term() != applied.term()) {
      termEnds.addLast(applied);
      if (termEnds.size() > TERMS_REMEMBERED) {
        termEnds.removeFirst();
      }
    }
    applied = new Position(entry.term(), applied.index() + 1);
    return switch (entry.command()) {
      case Command.Records(Slice records) -> append(records, effects);
      case Command.JudgedRecords(Slice records) -> append(records, effects);
      case Command.Claim claim -> claim(claim);
      case Command.Publish publish -> publish(publish, effects);
      case Command.Configure(Membership next) -> {
        membership = next;
        yield Verdict.CLEAN;
      }
      case Command.Advance advance -> advance(advance, effects);
      case Command.Noop _ -> Verdict.CLEAN;
    };
  }

  private Verdict append(Slice records, Effects effects) {
    Set<Integer> refused = null;
    int fenced = 0;
    AppendRecords cursor = new AppendRecords();
    cursor.reset(records);
    while (cursor.next()) {
      int place = regions.placeOf(cursor.region());
      long epoch = place < 0 ? 0 : epochs[place];
      if (epoch == 0 || cursor.epoch() != epoch || cursor.sequence() > nextSequences[place]) {
        refused = refused == null ? new TreeSet<>() : refused;
        refused.add(cursor.region());
        fenced += cursor.epoch() < epoch ? 1 : 0;
        effects.onDiscarded(cursor);
      } else if (cursor.sequence() == nextSequences[place]) {
        nextSequences[place]++;
        if (!cursor.routine()) {
          routineAfter[place] = Math.max(routineAfter[place], cursor.sequence());
        }
        effects.onStored(place, cursor);
      } else if (cursor.sequence() <= checkpoints[place].sequence()) {
        effects.onDiscarded(cursor);
      }
    }
    return refused == null ? Verdict.CLEAN : new Verdict(refused, fenced);
  }

  private Verdict claim(Command.Claim claim) {
    int place = regions.placeOf(claim.region());
    if (place >= 0 && epochs[place] == claim.expectedEpoch()) {
      epochs[place]++;
      owners[place] = claim.owner();
    }
    return Verdict.CLEAN;
  }

  private Verdict advance(Command.Advance advance, Effects effects) {
    for (Command.Advance.Region region : advance.regions()) {
      int place = regions.placeOf(region.id());
      Checkpoint next = region.checkpoint();
      if (epochs[place] < advance.epoch()) {
        epochs[place] = advance.epoch();
        if (next.version() > checkpoints[place].version()) {
          Invariant.check(next.sequence() >= checkpoints[place].sequence(), "checkpoints advance");
          setCheckpoint(place, next);
          nextSequences[place] = Math.max(nextSequences[place], next.sequence() + 1);
          effects.onFlushed(place, next.sequence());
        }
      }
    }
    return Verdict.CLEAN;
  }

  private Verdict publish(Command.Publish publish, Effects effects) {
    int place = regions.placeOf(publish.region());
    if (place < 0 || epochs[place] == 0) {
      return Verdict.CLEAN;
    }
    if (publish.epoch() != epochs[place]) {
      return new Verdict(Set.of(), 1);
    }
    Checkpoint current = checkpoints[place];
    Checkpoint next = publish.checkpoint();
    if (next.version() == current.version() + 1
        && next.sequence() >= current.sequence()
        && next.sequence() < nextSequences[place]) {
      setCheckpoint(place, next);
      effects.onFlushed(place, next.sequence());
    }
    return Verdict.CLEAN;
  }
}
