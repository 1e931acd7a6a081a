package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.logclient.Baseline;
import io.skerry.logclient.Checkpoint;
import io.skerry.logclient.LogMessage;
import io.skerry.logclient.RegionState;
import io.skerry.logclient.Waiver;
import io.skerry.series.Selection;
import io.skerry.storage.data.LoggedPoints;
import io.skerry.storage.region.Leader;
import io.skerry.storage.services.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A region's unflushed log goes through every stage of a table's life, and then loses entries. A
 * point may go only with its own entry. If two are lost, it may also go with the one that named its
 * labels or its metric.
 */
class TableLifeTest {
  private static final StorageSettings SETTINGS =
      StorageSettings.tiny().withWriteBufferBytes(1 << 20).withFlushAge(Duration.ofHours(1));
  private static final long LAST = 27;

  static LongStream entries() {
    return LongStream.rangeClosed(2, LAST);
  }

  @ParameterizedTest
  @MethodSource("entries")
  void oneOrTwoLostEntriesCostOnlyWhatTheyNamed(long first) throws IOException {
    for (long second = first; second <= LAST; second++) {
      Life life = Life.lived(List.of(first, second));
      life.check(life.export());
      life.recover();
      life.check(life.shown());
      life.write(0, 99);
      life.rig.flush(0);
      life.failOver();
      life.check(life.shown());
    }
  }

  @ParameterizedTest
  @MethodSource("entries")
  void aReplayThatFlushesAndFailsOverLosesNoMore(long lost) throws IOException {
    for (long next = lost + 2; next <= LAST; next++) {
      Life life = Life.lived(List.of(lost));
      life.holdReplayAt(next);
      life.recover();
      life.rig.askToFlush(0);
      life.rig.runMillis(500);
      life.holdReplayAt(0);
      life.failOver();
      life.check(life.shown());
    }
  }

  /**
   * Such a log does not state the numbers of provisional keys, nor name its table twice. So it is
   * shorter, and the last cases lose nothing.
   */
  @ParameterizedTest
  @MethodSource("entries")
  void aLogOfLevel4GivesNoWrongPoint(long first) throws IOException {
    Set<String> written = Life.lived(List.of()).needs.keySet();
    for (long second = first; second <= LAST; second++) {
      Life life = Life.savedAtLevel4(List.of(first, second));
      boolean isWhole = first > life.last();
      life.recover();
      assertThat(life.shown()).isSubsetOf(written).containsAll(isWhole ? written : Set.of());
    }
  }

  private static final class Life {
    private static final int METRIC = -1;

    final Rig rig = new Rig(1, 1, SETTINGS);
    private final List<Long> lost;

    /** For each point, the entries without which it may be missing. */
    private final Map<String, List<Long>> needs = new TreeMap<>();

    /** The entry that first named each device, in the table and in the numbers now in use. */
    private final Map<Integer, Long> namedInTable = new HashMap<>();

    private Map<Integer, Long> named = namedInTable;
    private final Set<Integer> provisional = new HashSet<>();
    private long nanos;
    private long heldAt;

    private Life(List<Long> lost) {
      this.lost = lost;
    }

    static Life lived(List<Long> lost) {
      Life life = new Life(lost);
      life.live();
      return life;
    }

    /**
     * What 0.8.0's code left of the same life at format level 4. Each line has an object's key or
     * the word "entry", and then the bytes in base 64.
     */
    static Life savedAtLevel4(List<Long> lost) throws IOException {
      Life life = new Life(lost);
      Rig rig = life.rig;
      rig.host("s1").kill();
      List<Slice> entries = new ArrayList<>();
      for (String line : Files.readAllLines(Path.of("src/test/resources/log-of-level-4.txt"))) {
        String[] words = line.split(" ", 2);
        Slice bytes = Slice.of(Base64.getDecoder().decode(words[1]));
        if (words[0].equals("entry")) {
          entries.add(bytes);
        } else {
          rig.world.store().put(words[0], bytes);
        }
      }
      var stored = new Checkpoint(1, 1, "manifests/0/0/2-3-1-1.manifest#424227760-0-0");
      rig.log.load(
          0, new RegionState(6, rig.log.state(0).owner(), entries.size() + 1, stored), entries);
      rig.log.setLost(0, lost);
      return life;
    }

    private void live() {
      write(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
      rig.flush(0);
      rig.world.store().failPuts(key -> key.startsWith("regions/"));
      write(0, 1);
      write(2, 10);

      failOverWithoutTheTable();
      write(0, 11);
      write(1, 10);
      failOverWithoutTheTable();
      write(2);
      write(12);
      write(3, 11, 12);
      write(13);
      write(2, 13);
      loadTheTable();
      write(0, 1, 2, 3, 4, 10, 11, 12, 13);
      write(5, 14);

      failOver();
      loadTheTable();
      write(0, 13);
      write(1, 14);
      write(6, 12, 15);

      restartTable();
      write(7, 16);
      write(0, 7);
      failOverWithoutTheTable();
      write(17, 0);
      loadTheTable();
      write(0, 7, 16, 17);
      write(1, 17);
      assertThat(last()).isEqualTo(LAST);
      assertThat(shown()).isEqualTo(needs.keySet());
      rig.log.setLost(0, lost);
      rig.world
          .network()
          .addFilter(
              (_, _, message) ->
                  !(message instanceof LogMessage.Read read
                      && read.replay()
                      && read.fromSequence() == heldAt));
    }

    void write(int... devices) {
      Slice batch = Devices.batch(++nanos, devices);
      rig.host("g1").post(() -> rig.sender.write(0, batch));
      rig.await("an acknowledgement", () -> rig.sender.acknowledged(0) == nanos);
      boolean ofTable = leader().intake().numbersOutliveFlush();
      if (ofTable) {
        // The entry before this one has named them again.
        provisional.forEach(device -> namedInTable.put(device, last() - 1));
        provisional.clear();
      }
      named.putIfAbsent(METRIC, last());
      for (int device : devices) {
        named.putIfAbsent(device, last());
        if (!ofTable && !namedInTable.containsKey(device)) {
          provisional.add(device);
        }
        List<Long> entries =
            Set.copyOf(lost).size() == 1
                ? List.of(last())
                : List.of(last(), named.get(device), named.get(METRIC));
        needs.put(Devices.point(device, nanos), last() > LAST ? List.of() : entries);
      }
    }

    void failOver() {
      String old = rig.owner(0);
      rig.host(old).kill();
      rig.start(old);
      rig.lead(old.equals("s1") ? "s2" : "s1", 0);
    }

    private void failOverWithoutTheTable() {
      rig.world.store().failGets(key -> key.endsWith(".table"));
      failOver();
      named = new HashMap<>();
    }

    private void loadTheTable() {
      rig.world.store().failGets(_ -> false);
      rig.await("the table", leader().intake()::numbersOutliveFlush);
      named = namedInTable;
    }

    private void restartTable() {
      long before = last();
      rig.host(rig.owner(0)).post(leader()::restartTable);
      rig.await("a new table", () -> last() > before);
      namedInTable.clear();
    }

    /** No replay gets that entry; 0 for none. */
    void holdReplayAt(long sequence) {
      heldAt = sequence;
      List<Long> unserved = new ArrayList<>(lost);
      unserved.add(sequence);
      rig.log.setLost(0, unserved);
    }

    void recover() throws IOException {
      rig.host(rig.owner(0)).kill();
      rig.world.store().failPuts(_ -> false);
      new Baseline(100, List.of()).store(rig.world.store(), 0);
      new Waiver(List.of(new Waiver.Region(0, LAST))).store(rig.world.store(), 0, 100);
      rig.start(rig.owner(0));
      failOver();
      rig.await(
          "the replay",
          () -> leader().data().applied() >= (heldAt > 0 ? heldAt - 1 : Math.min(LAST, last())));
    }

    Set<String> export() throws IOException {
      Set<String> exported = new TreeSet<>();
      var points =
          new LoggedPoints(
              rig.world.store(),
              rig.world.cluster(),
              0,
              rig.log.state(0).checkpoint(),
              buffer -> exported.addAll(Devices.pointsOf(buffer.scan(Selection.of()))));
      entries()
          .filter(sequence -> !lost.contains(sequence))
          .forEach(sequence -> points.add(rig.log.entries(0).get((int) sequence - 1), sequence));
      assertThat(points.finish(LAST)).isFalse();
      needs.keySet().stream().filter(flushed -> flushed.endsWith("@1")).forEach(exported::add);
      return exported;
    }

    Set<String> shown() {
      return Devices.shownBy(rig, rig.owner(0));
    }

    void check(Set<String> points) {
      assertThat(points)
          .as("without entries %s", lost)
          .isSubsetOf(needs.keySet())
          .containsAll(
              needs.keySet().stream()
                  .filter(point -> Collections.disjoint(needs.get(point), lost))
                  .toList());
    }

    private Leader leader() {
      return rig.node(rig.owner(0)).regions().get(0).openLeader();
    }

    private long last() {
      return rig.log.state(0).nextSequence() - 1;
    }
  }
}
