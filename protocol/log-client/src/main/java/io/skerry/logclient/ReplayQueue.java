package io.skerry.logclient;

import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.logclient.LogMessage.Unserved;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages that a process wants to replay, by rank and then by age, and the log nodes that serve
 * them.
 *
 * <p>A node is asked for one <i>round</i> at a time, and for the next only once it has answered all
 * of that. A round is one page, or several while pages are small. So however slow the log is, its
 * work is bounded by the number of clients, and the answer to an append is never behind more than
 * two full pages on a connection. No read is given up for being slow. If a node falls silent,
 * another replica is asked as well, and the first answer counts.
 *
 * <p>Time is counted in the client's ticks, so that a pause of this process blames nobody.
 */
final class ReplayQueue {
  /** A node reports on a queued read every two ticks. */
  private static final int TICKS_UNTIL_SILENT = 8;

  private static final int TICKS_AFTER_REFUSAL = 1;
  private static final int TICKS_AFTER_GAP = 6;

  /** A page that is wanted. */
  private static final class Wanted {
    final TopicLink link;
    final LogMessage.Read request;
    final Log.ReplayListener listener;

    /** For each node that has declined, the tick from which it may be asked again. */
    final Map<Address, Long> declinedUntil = new HashMap<>();

    /** The nodes whose last word was that they lack the entry, and the last that they lack. */
    final Map<Address, Long> lacking = new HashMap<>();

    /** The node that is expected to answer. */
    @Nullable Source source;

    /** The listener's, as of the last dispatch. */
    long rank;

    Wanted(TopicLink link, LogMessage.Read request, Log.ReplayListener listener) {
      this.link = link;
      this.request = request;
      this.listener = listener;
    }
  }

  /** A node that owes answers, and so is asked for no other round. */
  private static final class Source {
    final Address address;
    final SequencedMap<Long, LogMessage.Read> requests = new LinkedHashMap<>();

    /** How many pages share the round. */
    final int pages;

    /** Whether the dispatch under way may add to the round. */
    boolean open = true;

    int quietTicks;

    Source(Address address, int pages) {
      this.address = address;
      this.pages = pages;
    }
  }

  private final Loop loop;
  private final LogNodes nodes;
  private final Map<Long, Wanted> wanted = new LinkedHashMap<>();
  private final Map<Address, Source> busy = new LinkedHashMap<>();
  private boolean dispatchDue;
  private long ticks;

  /** A moving mean of the latest pages' sizes; 0 before the first. */
  private long usualBytes;

  ReplayQueue(Loop loop, LogNodes nodes) {
    this.loop = loop;
    this.nodes = nodes;
  }

  Log.Call add(TopicLink link, LogMessage.Read request, Log.ReplayListener listener) {
    wanted.put(request.id(), new Wanted(link, request, listener));
    dispatchSoon();
    return () -> wanted.remove(request.id());
  }

  /** Says whether a page is still wanted, so that more ticks must follow. */
  boolean tick() {
    ticks++;
    if (wanted.isEmpty()) {
      return false;
    }
    for (Source source : busy.values()) {
      if (nodes.busyWith(source.address)) {
        source.quietTicks = 0;
      } else if (++source.quietTicks % TICKS_UNTIL_SILENT == 0) {
        probe(source);
      }
    }
    for (Wanted page : wanted.values()) {
      Address leader = page.link.leader();
      Source source = leader == null ? null : busy.get(leader);
      if (leader == null || (source != null && source.quietTicks >= TICKS_UNTIL_SILENT)) {
        // The search also finds out whether the topic has moved to other nodes.
        page.link.search().proceed();
      }
    }
    dispatchSoon();
    return true;
  }

  /** Says whether the reply was to a replay. */
  boolean onReply(Address from, LogMessage.Reply reply) {
    Wanted page = wanted.get(reply.id());
    Source source = busy.get(from);
    boolean owed = source != null && source.requests.containsKey(reply.id());
    if (source != null && owed) {
      source.quietTicks = 0;
    }
    if (reply instanceof Unserved unserved && unserved.cause() == Unserved.Cause.QUEUED) {
      return true;
    }
    if (source != null && owed) {
      source.requests.remove(reply.id());
      stopExpecting(source, reply.id());
      if (source.requests.isEmpty()) {
        busy.remove(from);
      }
    }
    if (page != null && reply instanceof LogMessage.Entries entries) {
      long bytes = entries.entries().length();
      usualBytes = usualBytes == 0 ? bytes : (3 * usualBytes + bytes) / 4;
      wanted.remove(reply.id());
      page.listener.onPage(Log.Page.of(entries));
    } else if (page != null) {
      onDeclined(page, from, reply);
    }
    return owed || page != null || reply instanceof Unserved;
  }

  void onDisconnect(Address peer) {
    Source source = busy.get(peer);
    if (source != null) {
      stopExpecting(source);
    }
  }

  private void onDeclined(Wanted page, Address from, LogMessage.Reply reply) {
    if (reply instanceof Unserved unserved) {
      page.link.search().learnReplicas(unserved.replicas());
    }
    if (reply instanceof Unserved unserved && unserved.cause() == Unserved.Cause.GAP) {
      page.declinedUntil.put(from, ticks + TICKS_AFTER_GAP);
      page.lacking.put(from, Math.max(page.request.fromSequence(), unserved.lacksThrough()));
      if (!unserved.replicas().isEmpty()
          && page.lacking.keySet().containsAll(unserved.replicas())) {
        page.listener.onLost(Collections.min(page.lacking.values()));
      }
    } else {
      page.declinedUntil.put(from, ticks + TICKS_AFTER_REFUSAL);
      page.lacking.remove(from);
    }
  }

  /**
   * Asks a silent node for no entries. The answer comes behind any page that is on its way, so a
   * congested connection is never sent a second copy.
   */
  private void probe(Source source) {
    stopExpecting(source);
    LogMessage.Read last = source.requests.lastEntry().getValue();
    source.requests.clear();
    send(source, last.maxBytes() > 0 ? probeLike(last) : last);
  }

  private LogMessage.Read probeLike(LogMessage.Read read) {
    return new LogMessage.Read(
        read.topic(), nodes.nextRequestId(), read.region(), 1, 0, 0, 0, 0, true);
  }

  private void send(Source source, LogMessage.Read request) {
    source.requests.put(request.id(), request);
    nodes.send(source.address, request);
  }

  /** Lets other nodes be asked for the pages that this one was asked for. */
  private void stopExpecting(Source source) {
    source.requests.keySet().forEach(id -> stopExpecting(source, id));
  }

  private void stopExpecting(Source source, long id) {
    Wanted page = wanted.get(id);
    if (page != null && page.source == source) {
      page.source = null;
    }
    dispatchSoon();
  }

  private void dispatchSoon() {
    if (!dispatchDue) {
      dispatchDue = true;
      loop.atTurnEnd(this::dispatch);
    }
  }

  private void dispatch() {
    dispatchDue = false;
    BitSet topicsWithNoFreeNode = new BitSet();
    List<Wanted> pages = new ArrayList<>(wanted.values());
    pages.forEach(page -> page.rank = page.listener.rank());
    pages.sort(Comparator.comparingLong(page -> page.rank));
    for (Wanted page : pages) {
      if (page.source != null || topicsWithNoFreeNode.get(page.link.topic())) {
        continue;
      }
      List<Address> free = freeNodesOf(page.link);
      topicsWithNoFreeNode.set(page.link.topic(), free.isEmpty());
      free.stream()
          .filter(node -> page.declinedUntil.getOrDefault(node, ticks) <= ticks)
          .findFirst()
          .ifPresent(node -> ask(node, page));
    }
    busy.values().forEach(source -> source.open = false);
  }

  /** The leader comes first, since the others learn of a commit a moment later. */
  private List<Address> freeNodesOf(TopicLink link) {
    List<Address> free = new ArrayList<>(link.search().replicas());
    Address leader = link.leader();
    if (leader != null) {
      free.remove(leader);
      free.addFirst(leader);
    }
    free.removeIf(
        node -> {
          Source source = busy.get(node);
          return source != null && !source.open;
        });
    return free;
  }

  private void ask(Address node, Wanted page) {
    long id = page.request.id();
    if (wanted.containsKey(id)) {
      page.listener.onTurn();
    }
    if (wanted.containsKey(id)) {
      Source source = busy.computeIfAbsent(node, _ -> new Source(node, pagesInRound(page)));
      page.source = source;
      send(source, page.request.withAtMost(2L * page.request.maxBytes() / source.pages));
      source.open = source.requests.size() < source.pages;
    }
  }

  /** As many usual ones as would fill this page. */
  private int pagesInRound(Wanted first) {
    return usualBytes == 0
        ? 1
        : Math.clamp(first.request.maxBytes() / usualBytes, 1, LogMessage.Read.ROUND_MAX);
  }
}
