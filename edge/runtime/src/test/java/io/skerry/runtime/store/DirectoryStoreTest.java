package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore emptyStore() throws IOException {
    return new DirectoryStore(Files.createDirectory(directory.resolve("store")));
  }

  @Test
  void anUploadThatACrashBrokeOffCanBeCleared() throws IOException {
    ObjectStore store = emptyStore();
    store.put("a/key", ONE);
    Path broken = Files.writeString(directory.resolve("store/.staging/broken"), "customer");
    store.clearUploads();
    assertThat(broken).doesNotExist();
    assertThat(store.list("a/")).containsExactly("a/key");
  }

  @Test
  void anUploadThatIsClearedWhileItIsWrittenSaysSo() throws IOException {
    ObjectStore store = emptyStore();
    store.put("a/key", ONE);
    var writing =
        new FutureTask<Void>(
            () -> {
              while (true) {
                store.put("a/key", ONE);
              }
            });
    Thread.ofPlatform().daemon().start(writing);
    while (!writing.isDone()) {
      try (var uploads = Files.list(directory.resolve("store/.staging"))) {
        for (Path upload : uploads.toList()) {
          Files.deleteIfExists(upload);
        }
      }
    }
    assertThat(writing.exceptionNow()).isInstanceOf(ObjectStore.UploadClearedException.class);
  }

  @Test
  void clearingUploadsLeavesOtherProgramsFilesAlone() throws IOException {
    ObjectStore store = emptyStore();
    store.put("a/key", ONE);
    Path staging = directory.resolve("store/.staging");
    Path index =
        Files.createFile(Files.createDirectory(staging.resolve("@eaDir")).resolve("index"));
    Path held = Files.createFile(staging.resolve(".nfs0001"));
    store.clearUploads();
    assertThat(index).exists();
    assertThat(held).exists();
  }

  @Test
  void aMissingDirectoryNeverPassesForAnEmptyStore() throws IOException {
    ObjectStore store = emptyStore();
    store.put("a/key", ONE);
    Files.move(directory.resolve("store"), directory.resolve("away"));
    assertThatIOException().isThrownBy(() -> store.get("a/key"));
    assertThatIOException().isThrownBy(() -> store.list("a/"));
    assertThatIOException().isThrownBy(() -> store.put("b/key", ONE));
    assertThatIOException().isThrownBy(() -> store.delete("a/key"));
  }

  @Test
  void whatIsMadeInTheMountPointNeverPassesForTheStore() throws IOException {
    emptyStore().put("cluster/spec", ONE);
    Path root = directory.resolve("store");
    ObjectStore running = new DirectoryStore(root);
    running.put("a/key", ONE);
    Files.move(root, directory.resolve("away"));
    ObjectStore other = emptyStore();

    for (String made : List.of("a/other", "cluster/spec")) {
      other.put(made, Slice.of(new byte[] {42}));
      assertThatIOException().isThrownBy(() -> running.put("a/stray", ONE));
      assertThatIOException().isThrownBy(() -> running.putIfAbsent("a/stray", ONE));
      assertThatIOException().isThrownBy(() -> running.delete("a/other"));
      assertThatIOException().isThrownBy(() -> running.get("a/key"));
      assertThatIOException().isThrownBy(() -> running.get("a/other"));
      assertThatIOException().isThrownBy(() -> running.getRange("a/other", 0, 1));
      assertThatIOException().isThrownBy(() -> running.list("a/"));
      assertThat(other.list("a/")).containsExactly("a/other");
    }

    Files.move(root, directory.resolve("hidden"));
    Files.move(directory.resolve("away"), root);
    running.put("a/later", ONE);
    assertThat(running.list("a/")).containsExactly("a/key", "a/later");
  }

  @Test
  void readingChangesNothingAndACopyWithoutHiddenFilesTakesWrites() throws IOException {
    emptyStore().put("cluster/spec", ONE);
    Path root = directory.resolve("store");
    Files.delete(root.resolve(".staging"));

    ObjectStore copy = new DirectoryStore(root);
    assertThat(copy.list("cluster/")).containsExactly("cluster/spec");
    assertThat(copy.get("a/key")).isEmpty();
    assertThat(root.resolve(".staging")).doesNotExist();
    assertThat(copy.putIfAbsent("a/key", ONE)).isTrue();
  }

  /** The settings are kept so, and a cluster whose listing of them is empty has none. */
  @Test
  void aListingShowsAnObjectOrTheOneThatReplacesIt() throws Exception {
    ObjectStore store = emptyStore();
    store.put("a/0", ONE);
    Path folder = directory.resolve("store/a");
    var replacing =
        new FutureTask<>(
            () -> {
              for (int version = 1; version <= 5_000; version++) {
                Files.createFile(folder.resolve(String.valueOf(version)));
                Files.delete(folder.resolve(String.valueOf(version - 1)));
              }
              return true;
            });
    Thread.ofPlatform().start(replacing);
    int empty = 0;
    while (!replacing.isDone()) {
      empty += store.list("a/").isEmpty() ? 1 : 0;
    }
    assertThat(replacing.get()).isTrue();
    assertThat(empty).isZero();
  }

  @Test
  void putsWorkAgainOnceAnObstacleIsGone() throws IOException {
    ObjectStore store = emptyStore();
    Path obstacle = Files.createFile(directory.resolve("store/a"));
    assertThatIOException().isThrownBy(() -> store.put("a/key", ONE));
    Files.delete(obstacle);
    store.put("a/key", ONE);
    assertThat(store.list("a/")).containsExactly("a/key");
  }

  @Test
  void whatOtherProgramsLeaveIsNotListedAndStopsNothing() throws IOException {
    Path root = directory.resolve("store");
    emptyStore().put("a/key", ONE);
    for (String stray :
        List.of(
            "a/.nfs0001",
            "a/.snapshot/hourly/key",
            "a/key~",
            "a/key (copy)",
            "a/@eaDir/key",
            "a/lost+found/1",
            ".staging/folder/file")) {
      Files.createDirectories(root.resolve(stray).getParent());
      Files.createFile(root.resolve(stray));
    }
    Files.setLastModifiedTime(root.resolve(".staging/folder"), FileTime.fromMillis(0));
    ObjectStore reopened = new DirectoryStore(root);
    reopened.put("b/key", ONE);
    assertThat(reopened.list("a/")).containsExactly("a/key");
  }

  @Test
  void strayFilesAmongTheNodesAddressesAreIgnored() throws IOException {
    ObjectStore store = emptyStore();
    NodeInfo node = new NodeInfo(Role.LOG, "l1", new Address("127.0.0.1", 1), "a");
    assertThat(NodeDirectory.register(store, node, 1)).isPresent();
    store.put("incarnations/log/l1/Thumbs.db", ONE);
    store.put("incarnations/log/l2/1", ONE);
    store.put(
        "incarnations/log/l1.bak/1", Slice.of(store.get("incarnations/log/l1/1").orElseThrow()));
    assertThat(NodeDirectory.list(store, Role.LOG)).containsExactly(node);
  }

  @Test
  void keysStayInsideTheDirectory() throws IOException {
    ObjectStore store = emptyStore();
    assertThatIllegalArgumentException().isThrownBy(() -> store.put("a/../../key", ONE));
  }
}
