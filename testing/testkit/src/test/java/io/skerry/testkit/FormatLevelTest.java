package io.skerry.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.LevelException;
import io.skerry.base.format.Levels;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

final class FormatLevelTest {
  private static final Levels OLD = new Levels(1, 1);
  private static final Levels NEW = new Levels(1, 2);

  private static ObjectStore emptyStore() {
    return new SimWorld(1, SimWorld.spec(1, 1, 3)).store();
  }

  private static Incarnation start(ObjectStore store, Role role, Levels own) throws Exception {
    NodeInfo node = new NodeInfo(role, "n", new Address("n", 1), "");
    Incarnation start = NodeDirectory.register(store, node, 7).orElseThrow();
    new LevelStore(store).join("n", start.number(), own);
    return start;
  }

  private static boolean isFenced(ObjectStore store, Incarnation start) throws Exception {
    return NodeDirectory.newest(store, start.node()).orElseThrow().supersedes(start);
  }

  @Test
  void aForgottenProcessIsFencedOnlyIfItIsOfAnEarlierRelease() throws Exception {
    for (Levels own : List.of(OLD, Levels.OF_THIS_RELEASE)) {
      ObjectStore store = emptyStore();
      LevelStore levels = new LevelStore(store);
      levels.format(own);
      Incarnation paused = start(store, Role.CONTROLLER, own);
      levels.forget(levels.recordsOf("n"));
      assertThat(levels.nodes()).isEmpty();
      assertThat(isFenced(store, paused)).isEqualTo(own.equals(OLD));
    }
  }

  @Test
  void aRaiseFencesAProcessThatItsOwnReleaseHasForgotten() throws Exception {
    for (boolean forgotten : new boolean[] {true, false}) {
      ObjectStore store = emptyStore();
      LevelStore levels = new LevelStore(store);
      Incarnation process = start(store, Role.STORAGE, forgotten ? OLD : NEW);
      if (forgotten) {
        store.delete(levels.recordsOf("n").getFirst());
      }
      levels.raise(2);
      assertThat(isFenced(store, process)).isEqualTo(forgotten);
    }
  }

  /** It cannot be told from a forgotten one. */
  @Test
  void aNodeThatIsJustStartingIsFencedByARaiseAndJoinsAtItsNextStart() throws Exception {
    ObjectStore store = emptyStore();
    LevelStore levels = new LevelStore(store);
    NodeInfo node = new NodeInfo(Role.STORAGE, "n", new Address("n", 1), "");
    Incarnation starting = NodeDirectory.register(store, node, 1).orElseThrow();
    levels.raise(2);
    levels.join("n", starting.number(), NEW);
    assertThat(isFenced(store, starting)).isTrue();

    Incarnation next = start(store, Role.STORAGE, NEW);
    assertThat(isFenced(store, next)).isFalse();
    assertThat(levels.nodes()).isEqualTo(Map.of("n", 2));
  }

  @Test
  void theRaiseOfAStoppedClusterFencesEveryProcess() throws Exception {
    ObjectStore store = emptyStore();
    LevelStore levels = new LevelStore(store);
    Incarnation forgotten = start(store, Role.GATEWAY, OLD);
    store.delete(levels.recordsOf("n").getFirst());
    Incarnation paused = start(store, Role.STORAGE, OLD);
    assertThatThrownBy(levels::writableLevel).hasMessageContaining("skerry upgrade --stopped");

    levels.raiseStopped(Levels.OF_THIS_RELEASE.oldest());
    assertThat(isFenced(store, forgotten)).isTrue();
    assertThat(isFenced(store, paused)).isTrue();
    assertThat(levels.writableLevel()).isEqualTo(Levels.OF_THIS_RELEASE.oldest());
    assertThat(levels.firstLevel()).isEqualTo(1);

    Incarnation upgraded = start(store, Role.STORAGE, Levels.OF_THIS_RELEASE);
    levels.raiseStopped(3);
    assertThat(isFenced(store, upgraded)).isFalse();
  }

  /** An old node starts between any two store calls of the raise. */
  @Test
  void aStartDuringTheRaiseOfAStoppedClusterIsFencedOrRefusedOrStopsIt() throws Exception {
    Set<String> outcomes = new HashSet<>();
    for (int call = 0; call < 40; call++) {
      ObjectStore store = emptyStore();
      start(store, Role.STORAGE, OLD);
      List<Incarnation> running = new ArrayList<>();
      Callable<?> restart =
          () -> {
            try {
              return running.add(start(store, Role.STORAGE, OLD));
            } catch (LevelException tooOld) {
              return outcomes.add("refused");
            }
          };
      try {
        interrupted(store, call, restart).raiseStopped(3);
      } catch (IOException stopped) {
        assertThat(stopped).hasMessageContaining("has started meanwhile");
        assertThat(new LevelStore(store).level()).isEqualTo(1);
        outcomes.add("stopped it");
        continue;
      }
      for (Incarnation process : running) {
        assertThat(isFenced(store, process)).as("at call %d", call).isTrue();
        outcomes.add("fenced");
      }
    }
    assertThat(outcomes).containsExactlyInAnyOrder("fenced", "refused", "stopped it");
  }

  @Test
  void aNodeThatStartsAsItIsForgottenStillCounts() throws Exception {
    ObjectStore store = emptyStore();
    LevelStore levels = new LevelStore(store);
    start(store, Role.GATEWAY, OLD);
    List<String> whileDown = levels.recordsOf("n");
    Incarnation again = start(store, Role.GATEWAY, OLD);
    levels.forget(whileDown);
    assertThat(isFenced(store, again)).isFalse();
    assertThatThrownBy(() -> levels.raise(2)).hasMessageContaining("new release on n.");
  }

  @Test
  void aNamesakeWithMoreStartsGivesWay() throws Exception {
    ObjectStore store = emptyStore();
    LevelStore levels = new LevelStore(store);
    start(store, Role.GATEWAY, OLD);
    Incarnation namesake = start(store, Role.GATEWAY, OLD);
    levels.forget(namesake);
    start(store, Role.LOG, NEW);
    assertThat(levels.nodes()).isEqualTo(Map.of("n", 2));
    assertThat(isFenced(store, namesake)).isTrue();
  }

  @Test
  void risesOnlyOnceEveryNodeReadsIt() throws Exception {
    LevelStore levels = new LevelStore(emptyStore());
    assertThat(levels.join("s-1", 1, NEW)).isEqualTo(1);
    levels.join("s-2", 9, NEW);
    levels.join("s-2", 10, OLD);
    levels.join("gone", 1, OLD);
    assertThatThrownBy(() -> levels.raise(2)).hasMessageContaining("new release on gone, s-2.");

    levels.join("s-2", 11, NEW);
    levels.forget(levels.recordsOf("gone"));
    levels.raise(2);
    levels.raise(1);
    assertThat(levels.level()).isEqualTo(2);
    assertThatThrownBy(() -> levels.join("s-2", 12, OLD)).hasMessageContaining("too old");
    assertThatThrownBy(() -> levels.join("s-2", 13, new Levels(3, 4)))
        .hasMessageContaining("too new");
    assertThat(levels.nodes()).isEqualTo(Map.of("s-1", 2, "s-2", 2));
  }

  @Test
  void aNewClusterStartsAtTheNewestLevel() throws Exception {
    LevelStore levels = new LevelStore(emptyStore());
    levels.format(NEW);
    assertThat(levels.join("s", 1, NEW)).isEqualTo(2);
    assertThat(new FormatLevel(6).has(Feature.FIXED_RANK)).isTrue();
    assertThat(new FormatLevel(5).has(Feature.FIXED_RANK)).isFalse();
  }

  /** Runs either one whole between any two store calls of the other. */
  @Test
  void aRollbackAndARaiseNeverBothSucceed() throws Exception {
    Set<Boolean> outcomes = new HashSet<>();
    for (int call = 0; call < 12; call++) {
      for (boolean insideRaise : new boolean[] {true, false}) {
        ObjectStore store = emptyStore();
        LevelStore direct = new LevelStore(store);
        direct.join("s", 1, NEW);
        boolean[] started = {false};
        if (insideRaise) {
          raise(interrupted(store, call, () -> started[0] = rollBack(direct)));
        } else {
          started[0] = rollBack(interrupted(store, call, () -> raise(direct)));
        }
        assertThat(direct.level()).as("at call %d", call).isEqualTo(started[0] ? 1 : 2);
        outcomes.add(started[0]);
      }
    }
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void aRaiseThatDiesHalfWayBlocksNothing() throws Exception {
    for (int call = 0; call < 6; call++) {
      ObjectStore store = emptyStore();
      LevelStore direct = new LevelStore(store);
      direct.join("s", 1, NEW);
      LevelStore dying =
          interrupted(
              store,
              call,
              () -> {
                throw new IOException("gone");
              });
      assertThatThrownBy(() -> dying.raise(2)).isInstanceOf(IOException.class);
      assertThat(rollBack(direct)).isEqualTo(direct.level() == 1);
      direct.join("s", 3, NEW);
      direct.raise(2);
      assertThat(direct.level()).isEqualTo(2);
    }
  }

  private static boolean raise(LevelStore levels) throws IOException {
    try {
      levels.raise(2);
      return true;
    } catch (LevelException refused) {
      return false;
    }
  }

  private static boolean rollBack(LevelStore levels) throws IOException {
    try {
      return levels.join("s", 2, OLD) == 1;
    } catch (LevelException refused) {
      return false;
    }
  }

  private static LevelStore interrupted(ObjectStore store, int beforeCall, Callable<?> other) {
    int[] calls = {0};
    return new LevelStore(
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (calls[0]++ == beforeCall) {
                    other.call();
                  }
                  return method.invoke(store, arguments);
                }));
  }
}
