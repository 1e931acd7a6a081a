package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.ClusterSettings;
import io.skerry.base.cluster.LevelStore;
import io.skerry.base.cluster.Setting;
import io.skerry.base.cluster.SettingsStore;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Levels;
import io.skerry.storage.backup.Backup;
import io.skerry.storage.backup.Backups;
import io.skerry.storage.backup.Catalog;
import io.skerry.storage.backup.Copier;
import io.skerry.storage.backup.Restore;
import io.skerry.storage.backup.Workforce;
import io.skerry.testkit.SimStore;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing may show neither an object nor the one that replaces it meanwhile. */
class OvertakenListingTest {
  private static final Setting<Long> SIZE = Setting.of("size", Long.class, 0L);

  private final Rig rig = new Rig(1, 2);
  private final SimStore source = rig.world.store();
  private final Queue<Callable<?>> duringListings = new ArrayDeque<>();
  private boolean showsWhatIsGone;

  @Test
  void aClusterWhoseSettingsNoListingShowsIsNotTakenToHaveNone() throws IOException {
    ObjectStore store = overtaken(source, SettingsStore.PREFIX);
    new LevelStore(source).format(Levels.OF_THIS_RELEASE);
    rig.world.cluster().format(source);
    for (int listing = 0; listing < 8; listing++) {
      duringListings.add(this::grow);
    }
    assertThatThrownBy(() -> SettingsStore.load(store)).hasMessageContaining("lists no settings");
    assertThatThrownBy(() -> SettingsStore.update(store, old -> old.with(SIZE, 0L)))
        .hasMessageContaining("lists no settings");
    assertThat(SettingsStore.load(store).get(SIZE)).isEqualTo(8);
  }

  @Test
  void settingsThatAreReplacedDuringListingsAreFound() throws IOException {
    ObjectStore store = overtaken(source, SettingsStore.PREFIX);
    grow();

    duringListings.addAll(List.of(this::grow, this::grow, this::grow));
    assertThat(SettingsStore.load(store).get(SIZE)).isEqualTo(4);
    duringListings.add(this::grow);
    assertThat(SettingsStore.load(store).get(SIZE)).isEqualTo(5);
    duringListings.add(this::grow);
    assertThat(SettingsStore.update(store, same -> same).get(SIZE)).isEqualTo(6);
  }

  @Test
  void pruningThatAnotherBackupOvertakesLeavesThatOneWhole() throws IOException {
    SimStore backups = new SimWorld(0, rig.world.cluster()).store();
    rig.world.cluster().format(source);
    rig.write(0, 2, 0);
    rig.flush(0);
    backUp(backups);
    Backup slow = backUp(overtaken(backups, "backup/catalogs/"));

    duringListings.add(() -> backUp(backups).prune(1));
    slow.prune(1);
    assertThat(new Backups(backups).numbers()).containsExactly(3L);
    assertThat(new Backups(backups).verify(3, Workforce.SERIAL).problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLatestBackupIsFoundThoughAnotherReplacesIt(boolean listed) throws IOException {
    SimStore backups = new SimWorld(0, rig.world.cluster()).store();
    rig.world.cluster().format(source);
    backUp(backups);

    showsWhatIsGone = listed;
    duringListings.add(() -> backUp(backups).prune(1));
    assertThat(new Backups(overtaken(backups, "backup/catalogs/")).latest().map(Catalog::number))
        .contains(2L);
  }

  @Test
  void aRestoreKnowsWhomToAskForErasuresThoughEveryListingIsOvertaken() throws IOException {
    SimStore backups = new SimWorld(0, rig.world.cluster()).store();
    rig.world.cluster().format(source);
    backUp(backups);
    Callable<?> replace = () -> backUp(backups).prune(1);
    ObjectStore racing =
        new WatchedStore(
            overtaken(backups, "backup/catalogs/"),
            key -> {
              if (key.equals("backup/catalogs/1") && duringListings.isEmpty()) {
                duringListings.addAll(List.of(replace, replace));
              }
            });
    Copier copier =
        new Copier(racing, new SimWorld(0, rig.world.cluster()).store(), Workforce.SERIAL);
    assertThat(new Restore(copier, OptionalLong.empty(), false).erasures().latestBackup())
        .isPresent();
    assertThat(new Backups(backups).numbers()).containsExactly(3L);
  }

  private ClusterSettings grow() throws IOException {
    return SettingsStore.update(source, old -> old.with(SIZE, old.get(SIZE) + 1));
  }

  private Backup backUp(ObjectStore target) throws IOException {
    Backup backup = new Backup(new Copier(source, target, Workforce.SERIAL));
    backup.run(0);
    return backup;
  }

  /** Reads a folder's names, and then leaves out the objects that are gone, as MinIO does. */
  private ObjectStore overtaken(SimStore store, String folder) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (!method.getName().equals("list")
              || !arguments[0].equals(folder)
              || duringListings.isEmpty()) {
            return method.invoke(store, arguments);
          }
          List<String> names = store.list(folder);
          duringListings.remove().call();
          return showsWhatIsGone
              ? names
              : names.stream().filter(store.list(folder)::contains).toList();
        };
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
  }
}
