package io.skerry.runtime.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  ObjectStore emptyStore() throws IOException {
    return new DirectoryStore(Files.createDirectory(directory.resolve("store")));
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
  void putsWorkAgainOnceAnObstacleIsGone() throws IOException {
    ObjectStore store = emptyStore();
    Path obstacle = Files.createFile(directory.resolve("store/a"));
    assertThatIOException().isThrownBy(() -> store.put("a/key", ONE));
    Files.delete(obstacle);
    store.put("a/key", ONE);
    assertThat(store.list("a/")).containsExactly("a/key");
  }

  @Test
  void keysStayInsideTheDirectory() throws IOException {
    ObjectStore store = emptyStore();
    assertThatIllegalArgumentException().isThrownBy(() -> store.put("a/../../key", ONE));
  }
}
