package io.skerry.cli.node;

import io.skerry.base.cluster.ClusterSpec;
import io.skerry.base.cluster.DeferredStart;
import io.skerry.base.cluster.FormatLevel;
import io.skerry.base.cluster.IdentityCheck;
import io.skerry.base.cluster.Incarnation;
import io.skerry.base.cluster.LastStart;
import io.skerry.base.cluster.NodeContext;
import io.skerry.base.cluster.NodeInfo;
import io.skerry.base.cluster.Role;
import io.skerry.base.env.Address;
import io.skerry.base.env.Disk;
import io.skerry.base.env.ObjectStore;
import io.skerry.base.format.Feature;
import io.skerry.base.format.Levels;
import io.skerry.cli.options.HostPort;
import io.skerry.cli.options.S3Options;
import io.skerry.cli.options.Settings;
import io.skerry.cli.options.StoreLocation;
import io.skerry.runtime.LowPriority;
import io.skerry.runtime.NettyLoop;
import io.skerry.runtime.PrometheusMetrics;
import io.skerry.runtime.Sockets;
import io.skerry.runtime.StartupException;
import io.skerry.runtime.http.HttpLimits;
import io.skerry.runtime.http.HttpServer;
import io.skerry.runtime.net.TcpNetwork;
import io.skerry.runtime.store.MeteredStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the four roles' commands share: the options of any node, and building its environment. */
public abstract class NodeCommand implements Callable<Integer> {
  private static final int SECONDS_PER_REMINDER = 60;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "NAME",
      description = "This node's name: unique in the cluster, and the same at every start.")
  String id;

  @Mixin StoreLocation store = new StoreLocation();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "This node's own directory.")
  Path directory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to serve HTTP (default: ${DEFAULT-VALUE}).")
  HostPort listen = new HostPort(HostPort.LOOPBACK, 9400);

  @Option(
      names = "--peer-listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen for other nodes (default: the port after --listen).")
  @Nullable HostPort peerListen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST[:PORT]",
      description = "Where other nodes reach this one (default: --peer-listen).")
  @Nullable String advertise;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Nodes that may fail together share a zone.")
  String zone = "";

  @Option(names = Settings.PRINT_JVM_OPTIONS, hidden = true)
  boolean printJvmOptions;

  @Mixin CommonOptions common = new CommonOptions();

  abstract RoleOptions roleOptions();

  /** Refuses options that are at odds with what the cluster's store says. */
  void checkOptionsAgainst(ObjectStore objects) throws IOException {}

  /** Leaves the next start what it needs if this one takes its number and is then cut short. */
  void noteAttempt(Incarnation start, Disk disk, ObjectStore objects) throws IOException {
    LastStart.noteAttempt(disk, start, S3Options.absolute(store.location));
  }

  /** Refuses a node name that could not stand in a file name, a URL or an object key. */
  public static void checkId(String id) {
    if (!id.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
      throw new StartupException(
          "'" + id + "' is not a node name: up to 63 letters, digits, dots, dashes or underscores");
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    TcpNetwork.shortenNameCache();
    checkId(id);
    roleOptions().validate();
    Optional<String> shortage = common.jvm.fitTo(JvmOptions.machineBytes(), roleOptions());
    if (printJvmOptions) {
      printJvmOptions();
      return 0;
    }
    shortage.ifPresent(text -> LoggerFactory.getLogger(NodeCommand.class).warn("{}", text));
    if (peerListen == null && listen.port() == HostPort.MAX_PORT) {
      throw new StartupException("no port follows that of --listen, so give --peer-listen");
    }
    HostPort peers =
        peerListen != null ? peerListen : new HostPort(listen.host(), listen.port() + 1);
    common.security.checkMayListenOn(listen);
    common.security.checkMayListenOn(peers);
    NodeInfo self = new NodeInfo(roleOptions().role(), id, advertised(peers), zone);
    try (NodeFolder folder = new NodeFolder(directory)) {
      WarmUp.runIfAsked(roleOptions());
      start(self, peers, folder).runUntilStopped();
    }
    return 0;
  }

  private void printJvmOptions() throws IOException {
    AotCache cache = new AotCache(AotCache.ownJar());
    List<String> options = new ArrayList<>(cache.options(roleOptions().role()));
    if (options.isEmpty() && Files.isDirectory(cache.directory())) {
      System.err.println(
          "skerry: no cache in %s fits this JDK and build, so the node will warm up slowly; run skerry train"
              .formatted(cache.directory()));
    }
    options.addAll(common.jvm.forNode(roleOptions(), JvmOptions.Machine.OWN));
    options.forEach(option -> System.out.println("jvm-option " + option));
  }

  private NodeProcess start(NodeInfo self, HostPort peers, NodeFolder folder)
      throws IOException, InterruptedException {
    Sockets.warnOfMissingEpoll();
    PrometheusMetrics metrics = new PrometheusMetrics();
    // A signal that comes while the files are first read must have them read again.
    var loaded = new CompletableFuture<CredentialFiles>();
    Hangup.handle(() -> loaded.join().reload());
    var credentials = new CredentialFiles(common.security, self.address(), metrics);
    loaded.complete(credentials);
    HttpServer.Options serving =
        new HttpServer.Options(
            listen.resolve(),
            roleOptions().httpThreads(),
            HttpLimits.withBodyBudget(
                roleOptions().bodyBudgetBytes(Runtime.getRuntime().maxMemory())),
            credentials);
    Optional<StoreOutage> outage =
        StoreOutage.find(folder, self, store.location, common.s3, peers.resolve());
    Optional<DeferredStart> deferred = outage.map(StoreOutage::start);
    ObjectStore found =
        deferred.isPresent()
            ? deferred.get().store()
            : folder.claimed() ? awaitStore() : common.s3.open(store.location);
    ObjectStore objects = new MeteredStore(found, common.uploadBytesPerSecond(), metrics);
    ClusterSpec cluster = outage.isPresent() ? outage.get().last().cluster() : clusterIn(objects);
    Disk disk = folder.claim(cluster.id(), self.role(), id);
    if (outage.isEmpty()) {
      folder.checkUsedWith(objects, self);
    }

    // A gateway that starts under load catches up only once its code is compiled.
    if (self.role() != Role.GATEWAY) {
      LowPriority.lowerCompiler();
    }
    LowPriority.deferToWakers();
    NettyLoop loop = new NettyLoop(new SecureRandom().nextLong(), NodeProcess::crash);
    var joined = new CompletableFuture<FormatLevel>();
    TcpNetwork network =
        new TcpNetwork(
            loop,
            peers.resolve(),
            new TcpNetwork.Identity(
                cluster.id(),
                () -> joined.join().has(Feature.HIDDEN_CLUSTER_ID),
                common.security.secret(),
                credentials),
            common.jvm.queueBudgetBytes(),
            metrics);
    // Both ports are taken before the node makes itself known, so a failed start disturbs no one.
    NodeProcess process = new NodeProcess(loop, metrics, serving, roleOptions());
    Incarnation incarnation;
    FormatLevel formats;
    if (outage.isPresent()) {
      incarnation = outage.get().start().incarnation();
      formats = new FormatLevel(outage.get().last().level());
      loop.post(() -> formats.follow(loop, objects, Levels.OF_THIS_RELEASE));
    } else {
      incarnation =
          Registration.take(
              self, peers.resolve(), objects, loop, start -> noteAttempt(start, disk, objects));
      formats = Registration.joinFormatLevel(incarnation, objects, loop);
      folder.recordStart(incarnation);
    }
    joined.complete(formats);
    IdentityCheck check = new IdentityCheck(incarnation, loop, objects, Registration::yieldTo);
    var context =
        new NodeContext(
            self,
            incarnation.token(),
            cluster,
            loop,
            network,
            check,
            disk,
            objects,
            formats,
            metrics,
            () -> credentials.get().certificateExpiryMillis());
    loop.post(
        () -> {
          deferred.ifPresent(start -> start.begin(context));
          LastStart.keep(context, S3Options.absolute(store.location));
        });
    network.start(check);
    process.start(context, credentials);
    return process;
  }

  private ClusterSpec clusterIn(ObjectStore objects) throws IOException {
    ClusterSpec cluster =
        ClusterSpec.load(objects)
            .orElseThrow(
                () ->
                    StartupException.passing(
                        store.location + " holds no cluster; run skerry init"));
    checkOptionsAgainst(objects);
    return cluster;
  }

  /** For a node that has run before, a store without a cluster is an absent one, not a new one. */
  private ObjectStore awaitStore() throws IOException, InterruptedException {
    for (int seconds = 0; ; seconds++) {
      if (S3Options.mayExist(store.location)) {
        ObjectStore objects = common.s3.open(store.location);
        if (ClusterSpec.load(objects).isPresent()) {
          return objects;
        }
      }
      if (seconds % SECONDS_PER_REMINDER == 0) {
        LoggerFactory.getLogger(NodeCommand.class)
            .warn(
                "{} belongs to a cluster that is not in {}, so this node waits. Is the store"
                    + " mounted, and is --store right?",
                directory,
                store.location);
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private Address advertised(HostPort peers) {
    if (advertise == null && peers.resolve().getAddress().isAnyLocalAddress()) {
      throw new StartupException("other nodes cannot dial " + peers + ", so give --advertise HOST");
    }
    HostPort reached =
        advertise == null
            ? peers
            : HostPort.withDefaultPort("--advertise", advertise, peers.port());
    return new Address(reached.host(), reached.port());
  }
}
