package io.skerry.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.ObjectStore;
import io.skerry.cli.options.S3Options;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Log node l1 last ran at an address that now drops connections, as a full backlog does. */
class CopiedLogNodeTest {
  @TempDir Path dir;

  private final List<SocketChannel> queued = new ArrayList<>();
  private final LogCommand command = new LogCommand();
  private ServerSocket silent;
  private ObjectStore store;

  @BeforeEach
  void runOnce() throws IOException {
    silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    for (int count = 0; count < 4; count++) {
      queued.add(SocketChannel.open());
      queued.getLast().configureBlocking(false);
      queued.getLast().connect(silent.getLocalSocketAddress());
    }
    store = new S3Options().open(Files.createDirectory(dir.resolve("store")).toString());
    Address address = new Address(silent.getInetAddress().getHostAddress(), silent.getLocalPort());
    try (NodeFolder folder = new NodeFolder(dir.resolve("l1"))) {
      folder.claim("cluster", Role.LOG, "l1");
      NodeInfo node = new NodeInfo(Role.LOG, "l1", address, "");
      folder.recordStart(NodeDirectory.register(store, node, 1).orElseThrow());
    }
    command.id = "l1";
  }

  @AfterEach
  void close() throws IOException {
    silent.close();
    for (SocketChannel channel : queued) {
      channel.close();
    }
  }

  @Test
  void itsOwnDirectoryStartsAnywhere() throws IOException {
    command.directory = Files.move(dir.resolve("l1"), dir.resolve("moved"));
    assertThatCode(() -> command.checkOptionsAgainst(store)).doesNotThrowAnyException();
  }

  /** A full XFS disk would refuse a new file. */
  @Test
  void aLaterStartIsNotedInTheSameFile() throws IOException {
    Path link = Files.createLink(dir.resolve("link"), dir.resolve("l1/start.1.1"));
    try (NodeFolder folder = new NodeFolder(dir.resolve("l1"))) {
      NodeInfo node = NodeDirectory.list(store, Role.LOG).getFirst();
      folder.recordStart(NodeDirectory.register(store, node, 7).orElseThrow());
    }
    assertThat(NodeFolder.startNumbers(dir.resolve("l1"))).containsExactly(2L);
    assertThat(Files.isSameFile(link, dir.resolve("l1/start.2.7"))).isTrue();
  }

  @Test
  void aCopyNeedsTheOperatorsWord() throws Exception {
    command.directory = copy();
    assertThatThrownBy(() -> command.checkOptionsAgainst(store))
        .hasMessageContaining("--original-is-stopped");
    command.originalIsStopped = true;
    assertThatCode(() -> command.checkOptionsAgainst(store)).doesNotThrowAnyException();
  }

  @Test
  void aCopyStartsIfTheLastAddressRefusesConnections() throws Exception {
    command.directory = copy();
    silent.close();
    assertThatCode(() -> command.checkOptionsAgainst(store)).doesNotThrowAnyException();
  }

  @Test
  void aCopyIsRefusedIfTheLastAddressAcceptsConnectionsAndSaysNothing() throws Exception {
    command.directory = copy();
    close();
    silent = new ServerSocket(silent.getLocalPort(), 50, InetAddress.getLoopbackAddress());
    assertThatThrownBy(() -> command.checkOptionsAgainst(store))
        .hasMessageContaining("--original-is-stopped");
  }

  /** Copies until the file system's coarse clock has moved on. */
  private Path copy() throws IOException, InterruptedException {
    for (int attempt = 0; attempt < 100; attempt++) {
      Path copy = dir.resolve("copy-" + attempt);
      new ProcessBuilder("cp", "-a", dir.resolve("l1").toString(), copy.toString())
          .start()
          .waitFor();
      if (NodeFolder.isCopy(copy)) {
        return copy;
      }
    }
    throw new AssertionError("no copy was told from the original");
  }
}
