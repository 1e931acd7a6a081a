package io.skerry.log.members;

import io.skerry.base.Invariant;
import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.log.state.Membership;
import io.skerry.log.state.Position;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A membership as the object store holds it. Each version is written once, by whoever is first, and
 * overrules any logged membership of the same version. The first is the record of the topic's
 * birth.
 *
 * @param term a term that the topic has reached
 * @param committed a position that it has committed; no lesser log may lead
 * @param forcedVersion the latest version that an operator forced; 0 if none was
 * @param survivors the voters of that version, whose logs alone go on from before it
 */
public record StoredMembership(
    Membership membership,
    long term,
    Position committed,
    long forcedVersion,
    List<String> survivors) {
  private static final String PREFIX = "log/members/";
  private static final Pattern KEY = Pattern.compile(PREFIX + "([0-9]+)/([0-9]+)");
  private static final StoredFormat<StoredMembership> FORMAT =
      StoredFormat.of("skerry-log-members", 1, StoredMembership.class);

  /** Far more terms than the lost replicas can have gone through. */
  private static final long FORCED_TERM_JUMP = 1L << 32;

  /**
   * A topic's first this many versions are never deleted. So it never looks unborn, and a listing
   * that ends among them needs no second look.
   */
  private static final int FIRST_KEPT = 16;

  /**
   * A version that is a multiple of this is a <i>milestone</i>. Milestones are never deleted, and
   * any other version only once a later milestone is stored.
   */
  private static final int MILESTONE_EVERY = 64;

  /** A nominated learner is a voter here, also in what earlier releases stored. */
  public StoredMembership {
    membership = membership.onceStored();
  }

  public static StoredMembership birth(Membership founding) {
    return new StoredMembership(founding, 0, Position.START, 0, List.of());
  }

  /** The next version, for a change that the log has committed by the given position. */
  public StoredMembership followedBy(Membership next, Position reached) {
    Invariant.check(next.version() == version() + 1, "stored versions have no gaps");
    return new StoredMembership(next, reached.term(), reached, forcedVersion, survivors);
  }

  /** The next version, for a change that is safe without the log's consent. */
  public StoredMembership changedTo(Membership next) {
    Invariant.check(next.version() == version() + 1, "stored versions have no gaps");
    Invariant.check(
        next.voters().equals(membership.voters())
            || (membership.isPair() && next.voters().containsAll(membership.voters())),
        "without the log, only a pair's third voter may be added");
    return new StoredMembership(next, term, committed, forcedVersion, survivors);
  }

  /** The same members under the next version, which calls off a change logged with that version. */
  public StoredMembership reaffirmed() {
    return changedTo(membership.withLearner(membership.learner()));
  }

  /** Skips a version, which the lost replicas may have logged without storing it. */
  public StoredMembership forcedTo(List<String> voters) {
    Membership next = Membership.of(version() + 2, voters);
    long start = forcedTerm() + FORCED_TERM_JUMP;
    long jumps = (start - historyTerm()) / FORCED_TERM_JUMP;
    return new StoredMembership(next, start + jumps, Position.START, next.version(), voters);
  }

  public long version() {
    return membership.version();
  }

  /** The term at which the latest forced recovery began. No lost replica has reached it. */
  public long forcedTerm() {
    return term - term % FORCED_TERM_JUMP;
  }

  /**
   * The term at which the latest forced recovery that has finished began. It finishes once every
   * survivor has an entry of that term or a later one, so a log that ends earlier was left out.
   *
   * <p>The term of a forced version lies above its {@link #forcedTerm} by the number of jumps since
   * that one. Until 0.5.0 it did not, and then no log is ruled out.
   */
  public long historyTerm() {
    if (!forced()) {
      return forcedTerm();
    }
    long jumps = term - forcedTerm();
    return jumps == 0 ? 0 : forcedTerm() - jumps * FORCED_TERM_JUMP;
  }

  /** Whether a commit means two copies, and a recovery would miss no disk that had one. */
  public boolean fitToServe() {
    return !forced() && membership.voters().size() > 1;
  }

  /** Whether its topic may have versions to {@link #prune}. */
  boolean mayLeaveSurplus() {
    return version() >= MILESTONE_EVERY;
  }

  public boolean forced() {
    return forcedVersion == version();
  }

  /**
   * Blocks. Returns false if the version is taken. A writer that is far behind may store a version
   * that has been pruned, which nobody will read. So only {@link #latest} tells what counts.
   */
  public boolean store(ObjectStore store, int topic) throws IOException {
    return store.putIfAbsent(key(topic, version()), FORMAT.encode(this));
  }

  /**
   * Blocks. The latest membership of each topic that has been born, reusing those known. None is
   * older than the latest when the call began.
   *
   * <p>A listing is no snapshot, and shows for certain only what exists throughout it. So the
   * highest version listed is read, and counts if a listing after that shows no later milestone.
   * Then nothing from that version on had been deleted by the time that it was read: the first
   * listing missed no version, and what was read is no slow writer's put of a pruned number.
   */
  public static Map<Integer, StoredMembership> latest(
      ObjectStore store, Map<Integer, StoredMembership> known) throws IOException {
    List<Listed> listing = listed(store, PREFIX);
    while (true) {
      Map<Integer, Long> versions = new TreeMap<>();
      listing.forEach(each -> versions.merge(each.topic, each.version, Math::max));
      Map<Integer, StoredMembership> latest = new TreeMap<>(known);
      SortedMap<String, Integer> unread = new TreeMap<>();
      versions.forEach(
          (topic, version) -> {
            StoredMembership have = known.get(topic);
            if (have == null || have.version() < version) {
              unread.put(key(topic, version), topic);
            }
          });
      store
          .getAll(List.copyOf(unread.keySet()))
          .forEach((key, bytes) -> latest.put(unread.remove(key), FORMAT.decode(bytes)));
      // A forced version skips a number, so the last of the first versions may be missing.
      if (versions.values().stream().anyMatch(version -> version >= FIRST_KEPT - 1)) {
        listing = listed(store, PREFIX);
      }
      if (listing.stream()
          .noneMatch(
              each -> each.isMilestone() && each.version > versions.getOrDefault(each.topic, 0L))) {
        if (!unread.isEmpty()) {
          throw new IOException(unread.firstKey() + " has vanished");
        }
        return latest;
      }
    }
  }

  /**
   * Blocks. Deletes versions that no node needs. Whatever its disk holds, a node goes by the latest
   * alone, which carries the last forced recovery and its survivors along.
   */
  public static void prune(ObjectStore store, int topic) throws IOException {
    store.deleteAll(
        listed(store, PREFIX + topic + "/").stream()
            .sorted(Comparator.comparingLong(Listed::version).reversed())
            .dropWhile(each -> !each.isMilestone())
            .filter(each -> !each.isMilestone() && each.version > FIRST_KEPT)
            .map(each -> key(topic, each.version))
            .toList());
  }

  private record Listed(int topic, long version) {
    boolean isMilestone() {
      return version % MILESTONE_EVERY == 0;
    }
  }

  private static List<Listed> listed(ObjectStore store, String prefix) throws IOException {
    return store.list(prefix).stream()
        .map(KEY::matcher)
        .filter(Matcher::matches)
        .map(parts -> new Listed(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2))))
        .toList();
  }

  private static String key(int topic, long version) {
    return PREFIX + topic + "/" + version;
  }
}
