package io.skerry.query.node;

import io.skerry.base.bytes.Slice;
import io.skerry.query.protocol.ReadCost;
import io.skerry.query.protocol.ReadMessage;
import io.skerry.query.protocol.ReadMessage.Page;
import io.skerry.query.protocol.ReadMessage.Progress;
import io.skerry.query.protocol.ReadMessage.Refusal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Cuts a run's chunks into pages, and keeps each until the gateway confirms it. */
final class PageSender {
  private final long scan;
  private final long run;
  private final int pageBytes;
  private final LongSupplier delayMicros;
  private final LongConsumer release;
  private final Consumer<ReadMessage> send;
  private final Deque<Page> unconfirmed = new ArrayDeque<>();
  private int created;
  private int sent;
  private int limit = ReadMessage.WINDOW_PAGES;

  PageSender(
      long scan,
      long run,
      int pageBytes,
      LongSupplier delayMicros,
      LongConsumer release,
      Consumer<ReadMessage> send) {
    this.scan = scan;
    this.run = run;
    this.pageBytes = pageBytes;
    this.delayMicros = delayMicros;
    this.release = release;
    this.send = send;
  }

  int created() {
    return created;
  }

  /** Whether enough is waiting that scanning further would only use memory. */
  boolean full() {
    return unconfirmed.size() >= 2 * ReadMessage.WINDOW_PAGES;
  }

  /** Whether the gateway has yet to take some page. */
  boolean awaitsGateway() {
    return !unconfirmed.isEmpty();
  }

  void refuse(List<Refusal> refused, boolean last) {
    create(refused, Slice.EMPTY, Optional.empty(), last, Optional.empty());
    flush();
  }

  /** The last chunk comes with the run's cost. */
  void add(Slice chunk, Progress progress, Optional<ReadCost> cost) {
    int from = 0;
    do {
      int length = Math.min(pageBytes, chunk.length() - from);
      boolean end = from + length == chunk.length();
      Optional<Progress> chunkEnd = end ? Optional.of(progress) : Optional.empty();
      boolean last = end && cost.isPresent();
      create(List.of(), chunk.slice(from, length), chunkEnd, last, last ? cost : Optional.empty());
      from += length;
    } while (from < chunk.length());
    flush();
  }

  private void create(
      List<Refusal> refused,
      Slice bytes,
      Optional<Progress> end,
      boolean last,
      Optional<ReadCost> cost) {
    unconfirmed.add(
        new Page(scan, run, created++, refused, bytes, end, last, delayMicros.getAsLong(), cost));
  }

  /** Returns whether it sent a page. */
  boolean onPull(int received, int newLimit, boolean resend) {
    while (!unconfirmed.isEmpty() && unconfirmed.element().number() < received) {
      release.accept(unconfirmed.remove().bytes().length());
    }
    limit = Math.max(limit, newLimit);
    sent = resend ? Math.min(sent, received) : sent;
    return flush();
  }

  private boolean flush() {
    int before = sent;
    for (Page page : unconfirmed) {
      if (page.number() >= limit) {
        break;
      } else if (page.number() >= sent) {
        send.accept(page);
        sent = page.number() + 1;
      }
    }
    return sent > before;
  }
}
