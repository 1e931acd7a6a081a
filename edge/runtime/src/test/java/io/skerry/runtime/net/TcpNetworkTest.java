package io.skerry.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.skerry.base.bytes.Slice;
import io.skerry.base.cluster.IdentityCheck;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.NodeDirectory;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.codec.Tag;
import io.skerry.base.env.Address;
import io.skerry.base.env.Network;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.env.Protocol;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.security.ClusterSecret;
import io.skerry.runtime.security.Credentials;
import io.skerry.runtime.security.Tls;
import io.skerry.runtime.security.Tokens;
import io.skerry.runtime.store.DirectoryStore;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TcpNetworkTest {
  public record Note(Slice bytes) {}

  sealed interface Earlier {}

  sealed interface Later {}

  @Tag(1)
  record Known() implements Earlier, Later {}

  @Tag(2)
  record Added() implements Later {}

  private record Heard(Address from, Note note) {}

  private record Lost(Address peer) {}

  private static final Ports PORTS = new Ports();
  private static final ClusterSecret SECRET = ClusterSecret.parse("test", "s".repeat(16));
  private static final Note HELLO = new Note(Slice.of("hello".getBytes(UTF_8)));

  private final List<End> ends = new ArrayList<>();
  private final List<Throwable> crashes = new CopyOnWriteArrayList<>();
  private @TempDir Path scratch;
  private ObjectStore store;

  private final class End implements Network.Receiver<Note> {
    final NettyLoop loop = new NettyLoop(1, crashes::add);
    final PrometheusMetrics metrics = new PrometheusMetrics();
    final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    final BlockingQueue<Incarnation> successors = new LinkedBlockingQueue<>();
    final Address address;
    final TcpNetwork network;
    Network.Channel<Note> channel;

    final Incarnation incarnation;

    End(Address address, String cluster, ClusterSecret secret, Tls tls) throws IOException {
      this(
          "n" + address.port(),
          store,
          address,
          new TcpNetwork.Identity(
              cluster, () -> true, secret, () -> new Credentials(Tokens.NONE, tls, 0)));
    }

    End(String id, ObjectStore objects) throws IOException {
      this(
          id,
          objects,
          free(),
          new TcpNetwork.Identity(
              "c", () -> false, SECRET, () -> Credentials.withoutTls(Tokens.NONE)));
    }

    End(String id, ObjectStore objects, Address address, TcpNetwork.Identity identity)
        throws IOException {
      this.address = address;
      ends.add(this);
      network =
          new TcpNetwork(
              loop,
              new InetSocketAddress(address.host(), address.port()),
              identity,
              64 << 20,
              metrics);
      NodeInfo node = new NodeInfo(Role.LOG, id, address, "");
      incarnation = NodeDirectory.register(objects, node, ends.size()).orElseThrow();
      network.start(new IdentityCheck(incarnation, loop, objects, successors::add));
      loop.post(() -> channel = network.open(Protocol.of(9, Note.class), this));
    }

    End(Address address) throws IOException {
      this(address, "c", SECRET, null);
    }

    void send(Address to, Note note) {
      loop.post(() -> channel.send(to, note));
    }

    Object next() throws InterruptedException {
      return events.poll(20, SECONDS);
    }

    @Override
    public void onMessage(Address from, Note note) {
      events.add(new Heard(from, note));
    }

    @Override
    public void onDisconnect(Address peer) {
      events.add(new Lost(peer));
    }
  }

  private static Address free() {
    return new Address("localhost", PORTS.take());
  }

  @BeforeEach
  void openStore() throws IOException {
    store = new DirectoryStore(Files.createDirectory(scratch.resolve("store")));
  }

  @AfterEach
  void stop() {
    ends.forEach(end -> end.loop.close());
    assertThat(crashes).isEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelCountsPacketsAndAHealthyConnectionLosesNone() throws Exception {
    End sender = new End(free());
    End receiver = new End(free());
    for (int i = 0; i < 100; i++) {
      sender.send(receiver.address, HELLO);
      assertThat(receiver.next()).isInstanceOf(Heard.class);
    }
    sender.loop.post(() -> sender.events.add(sender.network.packetsToAll()));
    Network.Packets packets = (Network.Packets) sender.next();
    assertThat(packets.sent()).isBetween(100L, 110L);
    assertThat(packets.lost()).isZero();
    sender.loop.post(() -> sender.events.add(sender.network.roundTripNanos(receiver.address)));
    assertThat((Long) sender.next()).isBetween(1_000L, 100_000_000L);
  }

  @Test
  void aKindOfALaterReleaseIsDroppedAndTheConnectionStays() throws Exception {
    End later = new End(free());
    End earlier = new End(free());
    earlier.loop.post(
        () -> {
          earlier.network.open(
              Protocol.of(20, Earlier.class), (_, message) -> earlier.events.add(message));
          later.loop.post(
              () -> {
                var channel = later.network.open(Protocol.of(20, Later.class), (_, _) -> {});
                channel.send(earlier.address, new Added());
                channel.send(earlier.address, new Known());
              });
        });
    assertThat(earlier.next()).isEqualTo(new Known());
  }

  @Test
  void smallMessagesStayInOrderThoughTheKernelTakesOnlyPartOfOne() throws Exception {
    End sender = new End(free());
    End receiver = new End(free());
    sender.send(receiver.address, HELLO);
    assertThat(receiver.next()).isInstanceOf(Heard.class);
    var resume = new CompletableFuture<Boolean>();
    receiver.loop.post(resume::join);

    Random random = new Random(1);
    List<Note> notes = new ArrayList<>();
    for (long queued = 0; queued < 100_000; queued = (Long) sender.next()) {
      byte[] bytes = new byte[10_007];
      random.nextBytes(bytes);
      notes.add(new Note(Slice.of(bytes)));
      sender.loop.post(
          () -> {
            sender.channel.sendNow(receiver.address, notes.getLast());
            sender.events.add(sender.network.peer(receiver.address).queuedBytes());
          });
    }
    resume.complete(true);

    for (Note note : notes) {
      assertThat(receiver.next()).isEqualTo(new Heard(sender.address, note));
    }
  }

  @Test
  void carriesMessagesOfEverySizeInOrderAndBack() throws Exception {
    End first = new End(free());
    End second = new End(free());
    Random random = new Random(1);
    List<Note> notes = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      byte[] bytes = new byte[random.nextInt(1 << random.nextInt(21))];
      random.nextBytes(bytes);
      notes.add(new Note(Slice.of(bytes)));
      first.send(second.address, notes.getLast());
    }
    for (Note note : notes) {
      assertThat(second.next()).isEqualTo(new Heard(first.address, note));
    }
    second.send(first.address, HELLO);
    assertThat(first.next()).isEqualTo(new Heard(second.address, HELLO));
  }

  @Test
  void bothEndsSeeThatALargeMessageIsOnItsWayAndThatItNoLongerIs() throws Exception {
    End sender = new End(free());
    End receiver = new End(free());
    AtomicBoolean slow = new AtomicBoolean(true);
    AtomicBoolean sending = watchBusy(sender, receiver, () -> false);
    AtomicBoolean receiving = watchBusy(receiver, sender, slow::get);
    Note large = new Note(Slice.of(new byte[32 << 20]));
    while (!sending.get() || !receiving.get()) {
      sender.send(receiver.address, large);
      assertThat(receiver.next()).isInstanceOf(Heard.class);
    }
    slow.set(false);
    receiver.loop.post(() -> receiver.events.add(receiver.network.inflowFrom(sender.address)));
    assertThat(((Network.Inflow) receiver.next()).bytes()).isGreaterThan(32 << 20);
    sender.loop.post(() -> sender.events.add(sender.network.inflowFrom(receiver.address)));
    assertThat(((Network.Inflow) sender.next()).busy()).as("it has only sent").isFalse();
    do {
      sender.send(receiver.address, HELLO);
      assertThat(receiver.next()).isInstanceOf(Heard.class);
      sender.loop.post(() -> sender.events.add(sender.network.busyWith(receiver.address)));
    } while ((Boolean) sender.next());
  }

  /** Notes whether the end ever sees the connection busy. While it dawdles it reads slowly. */
  private static AtomicBoolean watchBusy(End end, End with, BooleanSupplier dawdles) {
    AtomicBoolean seen = new AtomicBoolean();
    end.loop.post(
        new Runnable() {
          @Override
          public void run() {
            seen.compareAndSet(false, end.network.busyWith(with.address));
            LockSupport.parkNanos(dawdles.getAsBoolean() ? 30_000_000 : 0);
            end.loop.after(Duration.ofMillis(1), this);
          }
        });
    return seen;
  }

  @Test
  void nodesWithNoSecretConnect() throws Exception {
    End first = new End(free(), "c", ClusterSecret.NONE, null);
    End second = new End(free(), "c", ClusterSecret.NONE, null);
    first.send(second.address, HELLO);
    assertThat(second.next()).isEqualTo(new Heard(first.address, HELLO));
  }

  @Test
  void hintsAtADeadPeerAndReachesItsSuccessor() throws Exception {
    End first = new End(free());
    Address other = free();
    first.send(other, HELLO);
    assertThat(first.next()).isEqualTo(new Lost(other));
    for (int life = 0; life < 3; life++) {
      End second = new End(other);
      first.send(other, HELLO);
      assertThat(second.next()).isEqualTo(new Heard(first.address, HELLO));
      second.loop.close();
      assertThat(first.next()).isEqualTo(new Lost(other));
    }
  }

  @Test
  void aNodeDoesNotPassForAnotherWhoseNameLeadsToIt() throws Exception {
    End caller = new End(free());
    End reached = new End(free());
    Address meant = new Address("127.0.0.1", reached.address.port());
    caller.send(meant, HELLO);
    assertThat(caller.next()).isEqualTo(new Lost(meant));

    Note own = new Note(Slice.of("own".getBytes(UTF_8)));
    caller.send(reached.address, own);
    assertThat(reached.next()).isEqualTo(new Heard(caller.address, own));
  }

  @Test
  void tellsOfANameThatDoesNotResolve() throws Exception {
    End caller = new End(free());
    // So malformed that no name server is asked.
    Address nowhere = new Address("[nowhere", 1);
    caller.send(nowhere, HELLO);
    assertThat(caller.next()).isEqualTo(new Lost(nowhere));
    assertThat(caller.network.unresolvedName()).isEqualTo(nowhere.host());
  }

  @Test
  void strangersAreTurnedAway() throws Exception {
    End member = new End(free());
    for (End stranger :
        List.of(
            new End(free(), "other", SECRET, null),
            new End(free(), "c", ClusterSecret.NONE, null),
            new End(free(), "c", ClusterSecret.parse("test", "t".repeat(16)), null))) {
      stranger.send(member.address, HELLO);
      assertThat(stranger.next()).isEqualTo(new Lost(member.address));
    }
    try (Socket browser = new Socket(member.address.host(), member.address.port())) {
      browser.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      browser.getInputStream().readAllBytes();
    }
    assertThat(member.events).isEmpty();
  }

  @Test
  void aHelloHidesTheClustersIdAndIsTakenByANodeThatStillTellsIt() throws Exception {
    End hiding = new End(free(), "the-key-of-digests", SECRET, null);
    try (Socket stranger = new Socket(hiding.address.host(), hiding.address.port())) {
      var in = new DataInputStream(stranger.getInputStream());
      assertThat(in.readNBytes(in.readInt()))
          .asString(UTF_8)
          .contains("skerry-wire")
          .doesNotContain("the-key");
    }
    End later = new End(free());
    End earlier = new End("l1", store);
    earlier.send(later.address, HELLO);
    assertThat(later.next()).isEqualTo(new Heard(earlier.address, HELLO));
  }

  @Test
  void aNodeOfACopiedStoreIsTurnedAwayWhicheverEndDials() throws Exception {
    End original = new End("l1", store);
    ObjectStore copy = new DirectoryStore(Files.createDirectory(scratch.resolve("copy")));
    for (String key : store.list("incarnations/")) {
      copy.put(key, Slice.of(store.get(key).orElseThrow()));
    }
    End copied = new End("l2", copy);
    copied.send(original.address, HELLO);
    assertThat(copied.next()).isEqualTo(new Lost(original.address));
    original.send(copied.address, HELLO);
    assertThat(original.next()).isEqualTo(new Lost(copied.address));
  }

  @Test
  void anOpenConnectionToATwinEndsOnceItsSuccessorIsMet() throws Exception {
    End peer = new End("l1", store);
    End old = new End("l2", store);
    old.send(peer.address, HELLO);
    assertThat(peer.next()).isEqualTo(new Heard(old.address, HELLO));
    assertThat(Greeting.answers(old.incarnation, peer.loop)).isTrue();

    End successor = new End("l2", store);
    successor.send(peer.address, HELLO);
    assertThat(peer.next()).isEqualTo(new Heard(successor.address, HELLO));
    old.send(peer.address, HELLO);
    assertThat(peer.next()).isEqualTo(new Lost(old.address));
    assertThat(old.successors.poll(20, SECONDS)).isEqualTo(successor.incarnation);

    old.loop.close();
    assertThat(Greeting.answers(old.incarnation, peer.loop)).isFalse();
  }

  @Test
  void nodesWithAPeerInCommonConnectWithoutTheStore() throws Exception {
    End hub = new End("l1", store);
    List<End> spokes = List.of(new End("l2", store), new End("l3", store));
    for (End spoke : spokes) {
      spoke.send(hub.address, HELLO);
      assertThat(hub.next()).isEqualTo(new Heard(spoke.address, HELLO));
    }
    Files.move(scratch.resolve("store"), scratch.resolve("unmounted"));
    spokes.getFirst().send(spokes.getLast().address, HELLO);
    assertThat(spokes.getLast().next()).isEqualTo(new Heard(spokes.getFirst().address, HELLO));
  }

  @Test
  void dropsWhatASilentPeerLeavesQueued() throws Exception {
    End sender = new End(free());
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Note large = new Note(Slice.of(new byte[1 << 20]));
      for (int count = 0; count < 100; count++) {
        sender.send(new Address("localhost", silent.getLocalPort()), large);
      }
      End healthy = new End(free());
      sender.send(healthy.address, large);
      assertThat(healthy.next()).isEqualTo(new Heard(sender.address, large));
      assertThat(new String(sender.metrics.scrape(), UTF_8))
          .contains("skerry_network_dropped_messages_total 84.0");
    }
  }

  @Test
  void tlsNeedsATrustedCertificateForTheDialledHost(@TempDir Path directory) throws Exception {
    Tls trusted = selfSigned(directory, "localhost");
    End first = new End(free(), "c", SECRET, trusted);
    End second = new End(free(), "c", SECRET, trusted);
    first.send(second.address, HELLO);
    assertThat(second.next()).isEqualTo(new Heard(first.address, HELLO));

    Tls misnamed = selfSigned(directory, "elsewhere");
    End impostor = new End(free(), "c", SECRET, misnamed);
    End plain = new End(free());
    for (End caller : List.of(first, plain, new End(free(), "c", SECRET, misnamed))) {
      caller.send(impostor.address, HELLO);
      assertThat(caller.next()).isEqualTo(new Lost(impostor.address));
    }
    assertThat(impostor.events).isEmpty();
  }

  @Test
  void aNodeAnswersAGreetingWhateverItsCertificate(@TempDir Path directory) throws Exception {
    End node = new End(free(), "c", SECRET, selfSigned(directory, "elsewhere"));
    End twin = new End(free());
    // On a loaded machine a JVM's first handshake can outlast a greeting's patience.
    boolean answered = false;
    for (int i = 0; i < 10 && !answered; i++) {
      answered = Greeting.answers(node.incarnation, twin.loop) && !Greeting.isSilent(node.address);
    }
    assertThat(answered).isTrue();
  }

  private static Tls selfSigned(Path directory, String host) throws Exception {
    String command =
        "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=H -addext subjectAltName=DNS:H"
            + " -keyout H.key -out H.pem";
    Process openssl =
        new ProcessBuilder(command.replaceAll("\\bH\\b", host).split(" "))
            .directory(directory.toFile())
            .start();
    assertThat(openssl.waitFor()).isZero();
    Path certificate = directory.resolve(host + ".pem");
    return Tls.load(certificate, directory.resolve(host + ".key"), certificate);
  }
}
