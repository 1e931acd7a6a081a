package io.skerry.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.env.Address;
import io.skerry.control.wire.Fact;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private static final Address OLD = new Address("old", 1);
  private static final Address TARGET = new Address("target", 1);

  private final RouteTable routes = new RouteTable(1);

  private void confirm(long epoch, Address leader) {
    routes.apply(List.of(new Fact.Route(0, epoch, 0, List.of()), new Fact.Peer(0, leader)));
  }

  @Test
  void aHintOutlivesAnOlderRoute() {
    assertThat(routes.complete()).isFalse();
    assertThat(routes.hint(0, 6, TARGET)).isTrue();
    confirm(5, OLD);
    assertThat(routes.leader(0)).isEqualTo(TARGET);
    assertThat(routes.complete()).isTrue();
  }

  @Test
  void remembersWhomTheControllerNamesWhileAHintIsAhead() {
    routes.hint(0, 6, TARGET);
    confirm(5, OLD);
    assertThat(routes.confirmed(0)).isFalse();
    assertThat(routes.namedByController(0)).isEqualTo(OLD);
    confirm(6, TARGET);
    assertThat(routes.confirmed(0)).isTrue();
  }

  @Test
  void aConfirmedEpochOutlivesHints() {
    routes.hint(0, 6, TARGET);
    confirm(6, OLD);
    assertThat(routes.hint(0, 6, TARGET)).isFalse();
    assertThat(routes.leader(0)).isEqualTo(OLD);
  }
}
