package io.skerry.log.store;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Spreads flushes out over the filling of a topic's budget. Regions that began together would
 * otherwise all reach the {@link Trimmer}'s horizon together, time after time, and flush at once on
 * every storage node.
 *
 * <p>Each region is due shortly before its oldest entry would pass the horizon, and takes its turn
 * as late as a steady pace allows. So only a first round flushes early; later ones are already
 * spread. A turn is given once, and the horizon catches any that comes to nothing.
 */
final class FlushRota {
  /** The share of the budget at which a region is due. The rest is time for its flush. */
  private static final double DUE = 0.92;

  /** The share of the budget that fills while all of a topic's regions take their turns. */
  private static final double ROUND = 0.7;

  /**
   * A topic's round is longer by up to this. Otherwise all storage nodes would run their first
   * flush, which is not yet compiled, at one moment.
   */
  private static final double STAGGER = 0.12;

  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /**
   * A topic's regions are looked over each time that this share of the budget has filled. Several
   * then flush together, and one note of the checkpoints in the store covers them.
   */
  private static final double STEP = 0.025;

  /**
   * The fullest topic's bytes from some file on.
   *
   * @param bytes without what merges have left behind. That comes in leaps, and so would the turns
   * @param keptBytes with it, as the budget counts them
   */
  private record Age(long bytes, long keptBytes) {}

  private record Waiting(RegionIndex region, Age age) {}

  private final long budgetBytes;

  /** For each segment ahead of the horizon. */
  private final Map<StoredFile, Age> ages = new HashMap<>();

  /** For each topic, the step of {@link #oldest} at which its regions were last looked over. */
  private final Map<Integer, Long> lookedAtSteps = new HashMap<>();

  private Age oldest = new Age(0, 0);

  FlushRota(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /**
   * Takes the files that are ahead of the horizon, oldest first, and returns the fullest topic's
   * bytes in them.
   */
  long measure(List<StoredFile> files, Collection<TopicLog> topics) {
    ages.clear();
    int[] ids = topics.stream().mapToInt(TopicLog::topic).toArray();
    long[] bytes = new long[ids.length];
    long[] keptBytes = new long[ids.length];
    long most = 0;
    long mostKept = 0;
    for (StoredFile file : files.reversed()) {
      for (int i = 0; i < ids.length; i++) {
        long share = file.bytesOf(ids[i]);
        bytes[i] += file.mergedTopics.get(ids[i]) ? 0 : share;
        keptBytes[i] += share;
        most = Math.max(most, bytes[i]);
        mostKept = Math.max(mostKept, keptBytes[i]);
      }
      ages.put(file, new Age(most, mostKept));
    }
    oldest = new Age(most, mostKept);
    return mostKept;
  }

  /** The topic's regions whose turn has come. */
  List<Integer> takeTurns(TopicLog log) {
    double phase = log.topic() * GOLDEN_RATIO % 1;
    double round = ROUND + phase * STAGGER;
    long step = (long) (oldest.keptBytes / (STEP * budgetBytes) + phase);
    if (oldest.keptBytes < (DUE - round) * budgetBytes
        || Objects.equals(lookedAtSteps.put(log.topic(), step), step)) {
      return List.of();
    }
    List<Waiting> queue = new ArrayList<>();
    int unflushed = 0;
    for (RegionIndex region : log.unsortedRegions()) {
      StoredFile first = region.oldestFile();
      unflushed += first == null ? 0 : 1;
      Age age = first == null || region.hadTurn() ? null : ages.get(first);
      if (age != null) {
        queue.add(new Waiting(region, age));
      }
    }
    queue.sort(Comparator.comparingLong((Waiting waiting) -> waiting.age.keptBytes).reversed());
    double turnBytes = round * budgetBytes / unflushed;
    int turns = 0;
    for (int ahead = 0; ahead < queue.size(); ahead++) {
      Age age = queue.get(ahead).age;
      double bytesLeft = age.keptBytes < DUE * budgetBytes ? DUE * budgetBytes - age.bytes : 0;
      int laterTurns = (int) Math.max(0, Math.ceil(bytesLeft / turnBytes));
      turns = Math.max(turns, ahead + 1 - laterTurns);
    }
    List<RegionIndex> chosen = queue.stream().limit(turns).map(Waiting::region).toList();
    chosen.forEach(RegionIndex::takeTurn);
    return chosen.stream().map(RegionIndex::region).toList();
  }
}
