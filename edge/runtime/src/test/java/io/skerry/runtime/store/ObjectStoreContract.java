package io.skerry.runtime.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.skerry.base.bytes.Slice;
import io.skerry.base.env.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What every object store must do. */
abstract class ObjectStoreContract {
  static final Slice ONE = Slice.of(new byte[] {1});

  abstract ObjectStore emptyStore() throws IOException;

  @Test
  void readsBackWholeObjectsAndRanges() throws IOException {
    ObjectStore store = emptyStore();
    byte[] bytes = new byte[3_000_000];
    new Random(1).nextBytes(bytes);
    store.put("a/b/c", ONE);
    store.put("a/b/c", new Slice(bytes, 5, bytes.length - 5));
    store.put("a/empty", Slice.EMPTY);

    assertThat(store.get("a/b/c")).contains(Arrays.copyOfRange(bytes, 5, bytes.length));
    assertThat(store.get("a/empty")).contains(new byte[0]);
    assertThat(store.get("a/missing")).isEmpty();
    assertThat(store.getRange("a/b/c", 10, 20)).isEqualTo(Arrays.copyOfRange(bytes, 15, 35));
    assertThatIOException().isThrownBy(() -> store.getRange("a/b/c", bytes.length - 10, 10));
    assertThatIOException().isThrownBy(() -> store.getRange("a/missing", 0, 1));
  }

  @Test
  void getsManyObjectsAndLeavesOutTheMissing() throws IOException {
    ObjectStore store = emptyStore();
    List<String> keys = IntStream.range(0, 100).mapToObj(number -> "many/" + number).toList();
    for (String key : keys.subList(0, 90)) {
      store.put(key, Slice.of(key.getBytes(UTF_8)));
    }
    assertThat(store.getAll(keys))
        .containsOnlyKeys(keys.subList(0, 90))
        .allSatisfy((key, content) -> assertThat(content).asString(UTF_8).isEqualTo(key));
    assertThat(store.getAll(List.of())).isEmpty();
  }

  @Test
  void theFirstConditionalPutWins() throws IOException {
    ObjectStore store = emptyStore();
    assertThat(store.putIfAbsent("a/key", ONE)).isTrue();
    assertThat(store.putIfAbsent("a/key", Slice.of(new byte[] {2}))).isFalse();
    assertThat(store.putIfAbsent("a/key", ONE)).isFalse();
    assertThat(store.get("a/key")).contains(ONE.toArray());
  }

  @Test
  void listsAndDeletes() throws IOException {
    ObjectStore store = emptyStore();
    for (String key : new String[] {"a/z", "a/b/c", "ab/c", "a/gone"}) {
      store.put(key, ONE);
    }
    store.delete("a/gone");
    store.delete("a/never");
    assertThat(store.list("a/")).containsExactly("a/b/c", "a/z");
    assertThat(store.list("none/")).isEmpty();
    assertThat(store.describe("a/")).hasSize(2).allMatch(object -> object.bytes() == 1);

    store.deleteAll(List.of());
    store.deleteAll(List.of("a/z", "a/never", "ab/c"));
    assertThat(store.list("a/")).containsExactly("a/b/c");
    assertThat(store.list("ab/")).isEmpty();
  }
}
