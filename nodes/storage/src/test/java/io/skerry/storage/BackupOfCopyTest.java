package io.skerry.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store of backups takes only those of one cluster, and none of its copies. */
class BackupOfCopyTest {
  private static final String HERE = "s3://data/grid";

  private interface Run {
    void with(WatchedStore.Step step) throws IOException;
  }

  private final Rig rig = new Rig(1, 1);
  private SimStore original = emptyStore();
  private SimStore backups = emptyStore();
  private long runs;

  @BeforeEach
  void flushAtTheNewestLevel() throws IOException {
    rig.world.cluster().format(rig.world.store());
    rig.write(0, 2, 0);
    rig.flush(0);
    original = rig.world.store().copy();
    new LevelStore(original).format(Levels.OF_THIS_RELEASE);
  }

  @Test
  void aSnapshotFromBeforeTheLatestBackupIsRefusedInTheOriginalsPlace() throws IOException {
    backUp(original, HERE);
    SimStore snapshot = original.copy();
    backUp(original, HERE);
    List<String> before = backups.list("");
    assertThatIOException()
        .isThrownBy(() -> backUp(snapshot, HERE))
        .withMessageContainingAll("lacks cluster/backups/2-", "--moved-since 2");
    assertThat(backups.list("")).isEqualTo(before);
    assertThat(latest().isTakenFrom(snapshot)).isFalse();
  }

  @Test
  void aSnapshotFromWhileABackupReadsLacksItsToken() throws IOException {
    SimStore[] snapshot = {original};
    backUp(
        new WatchedStore(
            original,
            key ->
                snapshot[0] = key.startsWith("cluster/backups/") ? snapshot[0] : original.copy()),
        HERE);
    assertThatIOException().isThrownBy(() -> backUp(snapshot[0], HERE));
  }

  @Test
  void anotherLocationIsRefusedUntilTheMoveIsDeclaredAndThenTheOldOneIs() throws IOException {
    backUp(original, HERE);
    backUp(original, HERE + "/");
    SimStore moved = original.copy();
    assertThatIOException()
        .isThrownBy(() -> backUp(moved, "/new"))
        .withMessageContaining("its store is /new, not " + HERE);
    assertThatIOException().isThrownBy(() -> backUp(moved, backups, "/new", 1));
    backUp(moved, backups, "/new", 2);
    backUp(moved, "/new");
    assertThatIOException()
        .as("a declaration that was left in a job")
        .isThrownBy(() -> backUp(original, backups, HERE, 2));
  }

  @Test
  void backupsFromBeforeTheFinalizeAreToldByTheLocationAndThenByTheOperator() throws Exception {
    SimStore old = rig.world.store().copy();
    new LevelStore(old).format(new Levels(3, 3));
    backUp(old, HERE);
    assertThat(old.list("cluster/backups/")).isEmpty();
    assertThat(latest().source().token()).isEmpty();
    assertThatIOException().isThrownBy(() -> backUp(old.copy(), "/new"));
    new LevelStore(old).raise(4);
    assertThatIOException().isThrownBy(() -> backUp(old, HERE));
    backUp(old, backups, HERE, latest().number());
    assertThat(old.list("cluster/backups/")).containsExactly(latest().source().token());
  }

  @Test
  void aDamagedCatalogStopsNoBackupAndCostsNoSoundOne() throws IOException {
    SimStore snapshot = original.copy();
    backUp(original, HERE);
    backups.put("backup/catalogs/2", Slice.of("damaged".getBytes(ISO_8859_1)));
    assertThatIOException().isThrownBy(() -> backUp(snapshot, HERE));
    backUp(original, HERE);
    assertThat(latest().number()).isEqualTo(3);
  }

  @Test
  void aRunThatIsKilledAtAnyCallLeavesTheNextFree() throws IOException {
    atEachCall(
        step -> {
          try {
            backUp(original, HERE, step);
          } catch (IllegalStateException killed) {
            assertThat(killed).hasMessage("killed");
          }
          backUp(original, HERE);
        },
        _ -> {
          throw new IllegalStateException("killed");
        });
  }

  @Test
  void aRunThatOthersOvertakeAtAnyCallEndsWellAndLeavesTheNextFree() throws IOException {
    atEachCall(
        step -> {
          backUp(original, HERE, step);
          backUp(original, HERE);
        },
        _ -> {
          backUp(original, HERE);
          backUp(original, HERE);
        });
  }

  @Test
  void ofACopyAndItsOriginalThatMakeTheFirstBackupAtOnceOneIsRefused() throws IOException {
    SimStore copy = original.copy();
    ObjectStore overtaken =
        new WatchedStore(
            backups,
            key -> {
              if (key.equals("backup/catalogs/1") && new Backups(backups).numbers().isEmpty()) {
                backUp(original, HERE);
              }
            });
    assertThatIOException()
        .isThrownBy(() -> backUp(copy, overtaken, HERE, 0))
        .withMessageContaining("may be a copy");
    assertThat(latest().isTakenFrom(original)).isTrue();
  }

  /** Repeats a run on fresh stores, with an event before each of its calls in turn. */
  private void atEachCall(Run run, WatchedStore.Step event) throws IOException {
    backUp(original, HERE);
    SimStore source = original;
    SimStore target = backups;
    int[] left = {0};
    for (int call = 1; left[0] <= 0; call++) {
      original = source.copy();
      backups = target.copy();
      left[0] = call;
      run.with(
          key -> {
            if (--left[0] == 0) {
              event.before(key);
            }
          });
      assertThat(new Backups(backups).verify(latest().number(), Workforce.SERIAL).problems())
          .as("call %d", call)
          .isEmpty();
    }
  }

  private void backUp(ObjectStore source, String location) throws IOException {
    backUp(source, backups, location, 0);
  }

  private void backUp(ObjectStore source, String location, WatchedStore.Step step)
      throws IOException {
    backUp(new WatchedStore(source, step), new WatchedStore(backups, step), location, 0);
  }

  private void backUp(ObjectStore source, ObjectStore target, String location, long movedSince)
      throws IOException {
    Backup backup = new Backup(new Copier(source, target, Workforce.SERIAL));
    backup.movedSince(movedSince);
    backup.run(0, location, new UUID(0, ++runs));
    backup.prune(1);
  }

  private Catalog latest() throws IOException {
    return new Backups(backups).latest().orElseThrow();
  }

  private SimStore emptyStore() {
    return new SimWorld(0, rig.world.cluster()).store();
  }
}
