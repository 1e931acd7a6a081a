import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Runs {@code GatewayCost} on several builds in one JVM. They take turns every four ticks, so a
 * machine whose speed drifts treats them alike. Give it 3 GiB of heap for each.
 *
 * <pre>
 * java OPTIONS tools/bench/gateway-cost/TakeTurns.java CLASSES LIB,LIB... NODES SEED [TICKS [SENDER,...]]
 * </pre>
 *
 * <p>CLASSES has the compiled {@code GatewayCost} and the test kit, and each LIB a build's jars.
 */
public final class TakeTurns {
  private static final int TICKS_PER_TURN = 4;

  public static void main(String[] args) throws Exception {
    String[] libs = args[1].split(",");
    String[] rest = Arrays.copyOfRange(args, 2, args.length);
    var turns = Stream.generate(() -> new Semaphore(0)).limit(libs.length).toList();
    for (int build = 0; build < libs.length; build++) {
      String lib = libs[build];
      Semaphore own = turns.get(build);
      Semaphore next = turns.get((build + 1) % libs.length);
      Class<?> cost = loaderOf(Path.of(args[0]), Path.of(lib)).loadClass("GatewayCost");
      IntConsumer beforeTick =
          tick -> {
            if (tick % TICKS_PER_TURN == 0) {
              next.release();
              own.acquireUninterruptibly();
            }
          };
      cost.getField("beforeTick").set(null, beforeTick);
      new Thread(() -> run(cost, rest, lib, own, next), "build-" + build).start();
    }
    turns.getFirst().release();
  }

  private static void run(Class<?> cost, String[] args, String lib, Semaphore own, Semaphore next) {
    own.acquireUninterruptibly();
    try {
      cost.getMethod("main", String[].class).invoke(null, (Object) args);
    } catch (ReflectiveOperationException failed) {
      failed.printStackTrace();
      System.exit(1);
    }
    System.out.println("^ " + lib);
    next.release();
  }

  private static ClassLoader loaderOf(Path classes, Path lib) throws IOException {
    List<URL> urls = new ArrayList<>(List.of(classes.toUri().toURL()));
    try (var jars = Files.newDirectoryStream(lib, "*.jar")) {
      for (Path jar : jars) {
        urls.add(jar.toUri().toURL());
      }
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }
}
