package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that meet each other, or anything else, in their target. There are two backups. */
class RestoreTargetTest {
  private final Rig rig = new Rig(1, 2);
  private final SimStore backups = emptyStore();

  @BeforeEach
  void backUpTwice() throws IOException {
    SimStore source = rig.world.store();
    rig.world.cluster().format(source);
    new LevelStore(source).format(new Levels(3, 3));
    for (byte round = 1; round <= 2; round++) {
      byte[] value = {round};
      for (int region = 0; region < 2; region++) {
        rig.write(region, 2, 0);
        rig.flush(region);
      }
      SettingsStore.update(source, settings -> settings.withCoded("any", value));
      new Backup(new Copier(source, backups, Workforce.SERIAL)).run(0);
    }
  }

  /** The first run stands still at each of its calls in turn, while a second runs whole. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aRunThatWakesAfterItsRepeatChangesNothingThatTheNewClusterUses(long second)
      throws IOException {
    int overtaken = 0;
    for (int call = 1; call <= callsOfARestore(); call++) {
      SimStore target = emptyStore();
      Map<String, String> live = new TreeMap<>();
      ObjectStore stalling =
          atCall(
              call,
              target,
              _ -> {
                if (succeeds(target, second, "second")) {
                  SettingsStore.update(target, old -> old.withCoded("since", new byte[] {9}));
                  live.putAll(contentOf(target));
                }
              });
      boolean firstSucceeded = succeeds(stalling, 2, "first");

      assertThat(firstSucceeded).as("call %d", call).isEqualTo(live.isEmpty());
      if (firstSucceeded) {
        assertThat(contentOf(target)).isEqualTo(cleanRestore(2, "first"));
        continue;
      }
      overtaken++;
      Map<String, String> after = contentOf(target);
      assertThat(after).as("call %d", call).containsAllEntriesOf(live);
      assertThat(SettingsStore.load(target).values()).containsKey("since");
      // The one request that was on its way may land.
      after.keySet().removeAll(live.keySet());
      assertThat(after.keySet())
          .hasSizeLessThan(2)
          .allMatch(
              key ->
                  key.endsWith(".data") || key.equals(SettingsStore.PREFIX + "0".repeat(15) + 2));
    }
    assertThat(overtaken).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aRunAfterAnInterruptedOneGivesWhatACleanOneDoesOrIsRefused(long second) throws IOException {
    int finished = 0;
    for (int call = 1; call <= callsOfARestore(); call++) {
      SimStore target = emptyStore();
      ObjectStore failing =
          atCall(
              call,
              target,
              _ -> {
                throw new IOException("cut off");
              });
      if (succeeds(failing, 2, "first")) {
        continue;
      }
      if (succeeds(target, second, "second")) {
        finished++;
        Map<String, String> clean = cleanRestore(second, "second");
        Map<String, String> content = contentOf(target);
        // The first run's files are left for the new cluster to sweep away.
        content
            .keySet()
            .removeIf(key -> key.endsWith(".data") && !clean.containsKey(key) && second == 1);
        assertThat(content).as("call %d", call).isEqualTo(clean);
      } else {
        assertThat(second).as("a plain repeat is never refused").isEqualTo(1);
        restore(target, 2, "third");
        assertThat(contentOf(target)).isEqualTo(cleanRestore(2, "third"));
      }
    }
    assertThat(finished).isPositive();
  }

  /** Either request could stall, and land once a cluster runs in the target. */
  @Test
  void aRunNeitherDeletesNorReplacesWhatAnEarlierOneStored() throws IOException {
    Rig other = otherCluster();
    SimStore target = withTheFilesOfAStoppedRun();
    Map<String, String> left = contentOf(target);

    assertThatIOException()
        .isThrownBy(() -> restoreOther(other, target))
        .withMessageContaining("empty store");
    assertThat(contentOf(target)).isEqualTo(left);
    restore(target, 1, "third");
    assertThat(contentOf(target)).containsAllEntriesOf(left);
  }

  /**
   * A run of this cluster's backup has stopped. One of another cluster's, whose files have the same
   * names, stands still at each of its calls in turn, while the first is repeated.
   */
  @Test
  void aRunFromAnotherClusterSpoilsNothingIfItIsOvertaken() throws IOException {
    Rig other = otherCluster();
    boolean[] stalled = {true};
    int overtaken = 0;
    for (int call = 1; stalled[0]; call++) {
      SimStore target = withTheFilesOfAStoppedRun();
      stalled[0] = false;
      ObjectStore stalling =
          atCall(
              call,
              target,
              _ -> {
                stalled[0] = true;
                assertThat(succeeds(target, 2, "third")).isTrue();
              });
      assertThatIOException().as("call %d", call).isThrownBy(() -> restoreOther(other, stalling));
      if (stalled[0]) {
        overtaken++;
      } else {
        restore(target, 2, "third");
      }
      assertThat(contentOf(target)).as("call %d", call).isEqualTo(cleanRestore(2, "third"));
    }
    assertThat(overtaken).isPositive();
  }

  private static Rig otherCluster() throws IOException {
    Rig other = new Rig(2, 2);
    other.world.cluster().format(other.world.store());
    for (int region = 0; region < 2; region++) {
      other.write(region, 5, 0);
      other.flush(region);
    }
    return other;
  }

  private SimStore withTheFilesOfAStoppedRun() {
    SimStore target = emptyStore();
    ObjectStore failing =
        new WatchedStore(
            target,
            _ -> {
              if (target.list("regions/").equals(backups.list("regions/"))) {
                throw new IOException("cut off");
              }
            });
    assertThat(succeeds(failing, 2, "first")).isFalse();
    return target;
  }

  private static void restoreOther(Rig other, ObjectStore target) throws IOException {
    new Restore(
            new Copier(other.world.store(), target, Workforce.SERIAL), OptionalLong.empty(), false)
        .run("other", other.world.cluster().founders());
  }

  @Test
  void otherProgramsFilesStay() throws IOException {
    SimStore target = emptyStore();
    List<String> foreign =
        List.of("manifests/prod/grafana.yaml", "regions/1/map.data", "log/app.log", "backup/x.tar");
    foreign.forEach(key -> target.put(key, Slice.EMPTY));
    restore(target, 2, "new");
    assertThat(target.list("")).containsAll(foreign);
  }

  @Test
  void aClustersStoreThatHasLostItsSpecIsNoTarget() {
    SimStore target = rig.world.store().copy();
    target.delete("cluster/spec");
    Map<String, String> before = contentOf(target);
    assertThatIOException()
        .isThrownBy(() -> restore(target, 1, "new"))
        .withMessageContaining("empty store");
    assertThatIOException()
        .isThrownBy(() -> new Backup(new Copier(rig.world.store(), target, Workforce.SERIAL)))
        .withMessageContaining("another place");
    assertThat(contentOf(target)).isEqualTo(before);
  }

  private int callsOfARestore() throws IOException {
    int[] calls = {0};
    restore(new WatchedStore(emptyStore(), _ -> calls[0]++), 2, "counted");
    return calls[0];
  }

  private static ObjectStore atCall(int call, SimStore store, WatchedStore.Step step) {
    int[] left = {call};
    return new WatchedStore(
        store,
        key -> {
          if (--left[0] == 0) {
            step.before(key);
          }
        });
  }

  private boolean succeeds(ObjectStore target, long number, String id) {
    try {
      restore(target, number, id);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private ClusterSpec restore(ObjectStore target, long number, String id) throws IOException {
    return new Restore(
            new Copier(backups, target, Workforce.SERIAL), OptionalLong.of(number), false)
        .run(id, rig.world.cluster().founders());
  }

  private Map<String, String> cleanRestore(long number, String id) throws IOException {
    SimStore target = emptyStore();
    restore(target, number, id);
    return contentOf(target);
  }

  /** All that a node reads. */
  private static Map<String, String> contentOf(SimStore store) {
    Map<String, String> content = new TreeMap<>();
    store.list("").stream()
        .filter(key -> !key.startsWith("cluster/claims/"))
        .forEach(key -> content.put(key, HexFormat.of().formatHex(store.get(key).orElseThrow())));
    return content;
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }
}
