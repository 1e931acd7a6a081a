package io.skerry.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The memory outside the heap in which all of a server's answers wait for their clients. Past it,
 * the connections that have gone longest without taking a part are closed. Thread-safe.
 */
final class AnswerBudget {
  private final long limitBytes;

  /** In the order in which they last took a part, or began to wait. */
  private final SequencedMap<Account, Long> waiting = new LinkedHashMap<>();

  private long usedBytes;

  AnswerBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Counts what the channel's socket has not taken. It belongs just before the HTTP encoder. */
  ChannelHandler newAccount(Channel channel) {
    return new Account(channel);
  }

  /** The last one is spared, so that a single answer may be of any size. */
  private synchronized List<Account> charge(Account account, long bytes, boolean advanced) {
    if (account.evicted) {
      return List.of();
    }
    usedBytes += bytes - waiting.getOrDefault(account, 0L);
    if (advanced) {
      waiting.remove(account);
    }
    if (bytes > 0) {
      waiting.put(account, bytes);
    }
    List<Account> evicted = new ArrayList<>();
    while (usedBytes > limitBytes && waiting.size() > 1) {
      Map.Entry<Account, Long> slowest = waiting.pollFirstEntry();
      usedBytes -= slowest.getValue();
      slowest.getKey().evicted = true;
      evicted.add(slowest.getKey());
    }
    return evicted;
  }

  /** An answer that the socket takes at once never touches the shared count. */
  private final class Account extends ChannelOutboundHandlerAdapter {
    private final Channel channel;
    private long unsentBytes;
    private boolean charged;

    /** Guarded by the budget. */
    private boolean evicted;

    Account(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      int bytes = message instanceof ByteBuf part ? part.readableBytes() : 0;
      unsentBytes += bytes;
      var _ = context.write(message, promise.unvoid().addListener(_ -> sent(bytes)));
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      context.flush();
      if (unsentBytes > 0) {
        report(false);
      }
    }

    private void sent(int bytes) {
      unsentBytes -= bytes;
      if (charged) {
        report(true);
      }
    }

    private void report(boolean advanced) {
      charged = unsentBytes > 0;
      charge(this, unsentBytes, advanced).forEach(Account::close);
    }

    /** Closes below TLS, whose farewell would wait behind the answer and keep its memory. */
    private void close() {
      ChannelHandlerContext first = channel.pipeline().firstContext();
      if (first != null) {
        var _ = first.close();
      }
    }
  }
}
