package io.skerry.logclient;

import io.skerry.base.bytes.ByteWriter;
import io.skerry.base.env.Address;
import io.skerry.base.env.Loop;
import io.skerry.base.env.Network;
import java.util.LinkedHashMap;
import java.util.Map;

/** Packs a turn's small appends for each log node into one message, and keeps their order. */
final class AppendPacker {
  /** A larger append costs more to copy than to send alone. */
  private static final int FULL_BYTES = 32 << 10;

  private final Loop loop;
  private final Network.Channel<LogMessage> channel;
  private final Map<Address, ByteWriter> packed = new LinkedHashMap<>();
  private final Runnable endTurn = this::endTurn;
  private boolean turnEndArranged;

  AppendPacker(Loop loop, Network.Channel<LogMessage> channel) {
    this.loop = loop;
    this.channel = channel;
  }

  void send(Address to, LogMessage.Append append) {
    ByteWriter out = packed.computeIfAbsent(to, _ -> new ByteWriter());
    if (out.size() + append.records().length() > FULL_BYTES) {
      flush(to, out);
      channel.send(to, append);
      return;
    }
    LogMessage.Appends.write(out, append);
    if (!turnEndArranged) {
      turnEndArranged = true;
      loop.atTurnEnd(endTurn);
    }
  }

  private void endTurn() {
    turnEndArranged = false;
    packed.forEach(this::flush);
  }

  private void flush(Address to, ByteWriter out) {
    if (out.size() > 0) {
      channel.send(to, new LogMessage.Appends(out.slice()));
      out.reset();
    }
  }
}
