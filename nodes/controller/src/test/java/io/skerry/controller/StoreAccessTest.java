package io.skerry.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.control.admin.AdminRequest;
import io.skerry.controller.process.ControllerSettings;
import io.skerry.testkit.SimHost;
import io.skerry.testkit.SimStore;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Controllers that cannot use the object store, which a gateway needs of them when it starts. */
class StoreAccessTest {
  private final ModelCluster cluster = ModelCluster.running(1, 8, 2, ControllerSettings.defaults());
  private final SimStore store = cluster.world.store();
  private final String active = cluster.activeController().id();
  private final int identities = cluster.identities.size();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOneStandbyThatCanUseItTakesOver(boolean silent) {
    List<String> standbys =
        cluster.controllers.keySet().stream().filter(id -> !id.equals(active)).toList();
    long epoch = epoch();
    for (String id : List.of(active, standbys.getFirst())) {
      store.silence(id, silent);
      store.cutOff(id, true);
    }
    restartGateway();
    cluster.await("an identity", silent ? 50_000 : 20_000, this::identified);
    cluster.run(60_000);
    assertThat(cluster.activeController().id()).isEqualTo(standbys.getLast());
    assertThat(epoch()).isEqualTo(epoch + 1);
  }

  @Test
  void soDoesAStandbyThatIsCutFromIt() {
    List<String> others =
        cluster.controllers.keySet().stream().filter(id -> !id.equals(active)).toList();
    String second = others.getFirst();
    cluster.world.host(others.getLast()).kill();
    cluster.world.network().cut(active, second);
    cluster.world.network().cut(second, active);
    cluster.run(30_000);
    assertThat(cluster.activeController().id()).isEqualTo(second);
    long epoch = epoch();

    store.cutOff(second, true);
    restartGateway();
    cluster.await("an identity", 30_000, this::identified);
    cluster.run(60_000);
    assertThat(cluster.activeController().id()).isEqualTo(active);
    assertThat(epoch()).isEqualTo(epoch + 1);
  }

  @Test
  void noneTakesOverWhileItFailsThemAll() {
    long epoch = epoch();
    cluster.controllers.keySet().forEach(id -> store.cutOff(id, true));
    restartGateway();
    cluster.run(60_000);
    assertThat(identified()).isFalse();

    cluster.controllers.keySet().forEach(id -> store.cutOff(id, false));
    cluster.run(20_000);
    assertThat(identified()).isTrue();
    assertThat(epoch()).isEqualTo(epoch);
  }

  @Test
  void aStoreThatTakesNoWritesIsAProblemWhileItLasts() {
    long epoch = epoch();
    store.failPuts(_ -> true);
    restartGateway();
    cluster.run(30_000);
    assertThat(problems()).contains(active + ", cannot use the object store");

    store.failPuts(_ -> false);
    cluster.run(20_000);
    assertThat(problems()).doesNotContain("object store");
    assertThat(epoch()).isEqualTo(epoch);
  }

  private void restartGateway() {
    SimHost gateway = cluster.world.host("g1");
    gateway.kill();
    cluster.start(gateway);
  }

  private String problems() {
    return cluster.call(new AdminRequest.ListProblems()).toString();
  }

  private boolean identified() {
    return cluster.identities.size() > identities;
  }

  private long epoch() {
    return cluster.log.state(cluster.world.cluster().controlRegion()).epoch();
  }
}
