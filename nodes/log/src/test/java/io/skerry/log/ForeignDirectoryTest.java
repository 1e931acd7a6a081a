package io.skerry.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.ObjectStore;
import io.skerry.testkit.SimWorld;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The check that keeps the log directory of a copy of the cluster out of a recovery. */
class ForeignDirectoryTest {
  private static final NodeInfo NODE = new NodeInfo(Role.LOG, "l1", new Address("l1", 1), "a");

  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void aStartIsToldFromThatOfACopyHoweverManyFollow(int later) throws IOException {
    var store = new SimWorld(1, SimWorld.spec(4, 1, 3)).store();
    ObjectStore copy = store.copy();
    Incarnation foreign = NodeDirectory.register(copy, NODE, 1).orElseThrow();
    Incarnation own = NodeDirectory.register(store, NODE, 2).orElseThrow();
    for (int start = 0; start < later; start++) {
      assertThat(NodeDirectory.register(store, NODE, 3 + start)).isPresent();
    }
    assertThat(NodeDirectory.rulesOut(store, foreign)).isTrue();
    assertThat(NodeDirectory.rulesOut(store, own)).isFalse();
  }

  @Test
  void aStartIsKnownAfterAnEarlierReleaseHasDeletedItsRecord() throws IOException {
    var store = new SimWorld(1, SimWorld.spec(4, 1, 3)).store();
    Incarnation own = NodeDirectory.register(store, NODE, 2).orElseThrow();
    assertThat(store.list("incarnations/log/l1/")).hasSize(1);
    store.delete(store.list("incarnations/log/l1/").getFirst());
    assertThat(NodeDirectory.rulesOut(store, own)).isFalse();
  }
}
