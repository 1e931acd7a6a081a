package io.skerry.runtime.http;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import org.msgpack.core.MessageBufferPacker;
import org.msgpack.core.MessagePack;
import org.msgpack.core.MessagePacker;

/** For InfluxDB's Java client, which reads every answer in the format that it asked for. */
public final class MessagePacks {
  public static final String TYPE = "application/x-msgpack";

  private MessagePacks() {}

  public static boolean areWantedBy(HttpExchange exchange) {
    String accepted = exchange.header("Accept");
    return accepted != null && accepted.startsWith(TYPE);
  }

  /** Takes maps and collections of integers and texts. */
  public static byte[] encode(Object value) {
    try (MessageBufferPacker packer = MessagePack.newDefaultBufferPacker()) {
      pack(value, packer);
      return packer.toByteArray();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static void pack(Object value, MessagePacker packer) throws IOException {
    switch (value) {
      case Map<?, ?> map -> {
        packer.packMapHeader(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          pack(entry.getKey(), packer);
          pack(entry.getValue(), packer);
        }
      }
      case Collection<?> elements -> {
        packer.packArrayHeader(elements.size());
        for (Object element : elements) {
          pack(element, packer);
        }
      }
      case Integer number -> packer.packInt(number);
      default -> packer.packString((String) value);
    }
  }
}
