package io.skerry.storage.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.codec.StoredFormat;
import io.skerry.base.env.ObjectStore;
import io.skerry.logclient.ManifestKey;
import io.skerry.lsm.FileInfo;
import io.skerry.lsm.Tombstones.Tombstone;
import io.skerry.series.retention.Deletion;
import io.skerry.series.retention.Selector;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileSetTest {
  private static final Deletion ALL = new Deletion(List.of(Selector.of(List.of())), 0, 9);

  private final SimWorld world = new SimWorld(1, SimWorld.spec(1, 1, 3));
  private final ObjectStore store = world.store();
  private final ManifestKey key = ManifestKey.of(world.cluster(), 0, 1, 1, 1, 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTombstoneKeepsToItsFilesAsOthersComeAndGo(boolean lasting) throws IOException {
    FileSet set = lasting ? twoDeletedFiles().withLastingSerials() : twoDeletedFiles();
    set = stored(set.without(set.files().subList(0, 1)).withFlushed(file("c")));

    Tombstone stone = set.tombstones().list().getFirst();
    assertThat(set.files()).filteredOn(stone::covers).map(FileInfo::name).containsExactly("b");
    assertThat(set.files())
        .map(FileInfo::serial)
        .isEqualTo(lasting ? List.of(1, 2) : List.of(0, 1));
    assertThat(set.without(set.files().subList(0, 1)).tombstones().list()).isEmpty();
  }

  @Test
  void aLastingSerialIsNotGivenTwice() throws IOException {
    FileSet set = twoDeletedFiles().withLastingSerials();
    set = stored(set.without(set.files())).withFlushed(file("c"));

    assertThat(set.files()).map(FileInfo::serial).containsExactly(2);
  }

  @Test
  void positionsAreStoredWithNoFieldOfLevelFour() throws IOException {
    assertThat(stored(twoDeletedFiles())).isEqualTo(twoDeletedFiles());

    Manifest raw =
        StoredFormat.of("skerry-manifest", 3, Manifest.class)
            .decode(store.get(key.key()).orElseThrow());
    assertThat(raw.files()).containsExactly(file("a"), file("b"));
    assertThat(raw.nextSerial()).isZero();
  }

  private static FileSet twoDeletedFiles() {
    FileSet set = Manifest.empty(0).fileSet().withFlushed(file("a")).withFlushed(file("b"));
    return set.withDelete(7, ALL, set.serialsEnd());
  }

  private FileSet stored(FileSet set) throws IOException {
    Manifest.empty(0).with(set).save(store, key.key());
    return Manifest.load(store, 0, key.checkpoint()).fileSet();
  }

  private static FileInfo file(String name) {
    return new FileInfo(name, 9, 1, 0, 1, 1, 0, true, 0, List.of(new FileInfo.Span(0, 9)));
  }
}
