package io.skerry.bench.day;

import io.skerry.bench.store.ClusterFile.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Something that goes wrong at a given second of the run, such as {@code kill-storage@60}. Its aims
 * are not those of calm time, so the requests of its <em>span</em> are reported apart.
 *
 * @param what {@code kill-ROLE} for the role's last node, {@code stall-ROLE} or {@code stall-all}
 *     to freeze every such node for 10 s, or {@code outside} for one that someone else causes
 */
public record Fault(String what, int second) {
  private static final String ROLES = "storage|log|gateway|controller";
  private static final Pattern TEXT =
      Pattern.compile("(kill-(?:" + ROLES + ")|stall-(?:all|" + ROLES + ")|outside)@(\\d{1,5})");
  private static final int STALL_SECONDS = 10;

  /** Requests that fell due this long before may still be under way. */
  private static final int SECONDS_BEFORE = 2;

  private static final int SECONDS_AFTER = 30;

  /** The shell outlives a generator that is interrupted, so that nothing stays frozen. */
  private static final String STALL =
      "trap '' INT TERM; kill -STOP \"$@\"; sleep " + STALL_SECONDS + "; kill -CONT \"$@\"";

  public static Fault parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          text
              + " is not a fault such as kill-storage@60, stall-log@60, stall-all@60 or"
              + " outside@60");
    }
    return new Fault(parts.group(1), Integer.parseInt(parts.group(2)));
  }

  int overSecond() {
    return second + (what.startsWith("stall") ? STALL_SECONDS : 0);
  }

  int spanFromSecond() {
    return Math.max(0, second - SECONDS_BEFORE);
  }

  int spanToSecond() {
    return overSecond() + SECONDS_AFTER;
  }

  boolean spans(int anySecond) {
    return anySecond >= spanFromSecond() && anySecond < spanToSecond();
  }

  /** The living processes that it strikes. There must be one, unless it comes from outside. */
  List<ProcessHandle> victims(List<Node> nodes) {
    String role = what.substring(what.indexOf('-') + 1);
    List<ProcessHandle> found =
        nodes.stream()
            .filter(node -> role.equals("all") || node.role().equals(role))
            .flatMap(node -> ProcessHandle.of(node.pid()).stream())
            .toList();
    if (found.isEmpty() && !what.equals("outside")) {
      throw new IllegalArgumentException(what + " needs --cluster, with such a node running");
    }
    return what.startsWith("kill") ? List.of(found.getLast()) : found;
  }

  void strike(List<Node> nodes) throws IOException {
    if (what.startsWith("kill")) {
      victims(nodes).forEach(ProcessHandle::destroyForcibly);
    } else if (what.startsWith("stall")) {
      List<String> command = new ArrayList<>(List.of("sh", "-c", STALL, "stall"));
      victims(nodes).forEach(victim -> command.add(Long.toString(victim.pid())));
      new ProcessBuilder(command).inheritIO().start();
    }
  }
}
