package io.skerry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.ObjectStore;
import io.skerry.storage.backup.BackedUpStarts;
import io.skerry.testkit.SimWorld;
import io.skerry.testkit.WatchedStore;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class BackedUpStartsTest {
  @Test
  void aNoteThatCannotBeStoredIsLeftToTheNextBackup() throws IOException {
    ObjectStore cluster = emptyStore();
    ObjectStore backups = emptyStore();
    NodeInfo node = new NodeInfo(Role.LOG, "l1", new Address("m1", 7000), "");
    Incarnation start = NodeDirectory.register(cluster, node, 1).orElseThrow();
    WatchedStore.Step outage =
        key -> {
          throw new IOException(key + " is out of reach");
        };

    BackedUpStarts.note(cluster, new WatchedStore(backups, outage));
    assertThat(BackedUpStarts.notedIn(backups).starts()).isEmpty();

    BackedUpStarts.note(cluster, backups);
    assertThat(BackedUpStarts.notedIn(backups).starts()).containsExactly(start);
  }

  private static ObjectStore emptyStore() {
    return new SimWorld(0, SimWorld.spec(1, 1, 3)).store();
  }
}
