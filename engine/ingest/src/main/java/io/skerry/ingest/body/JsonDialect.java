package io.skerry.ingest.body;

import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/**
 * The JSON that senders write: VictoriaMetrics has had NaN and infinities without quotes. Make one
 * for each request.
 *
 * <p>Jackson keeps every member's name in a table of its factory, and a parser that meets a new one
 * copies that table. So a factory serves only a few kilobytes of one request.
 */
public final class JsonDialect {
  private static final JsonFactory TEMPLATE =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  private static final int BYTES_PER_FACTORY = 8 << 10;

  private JsonFactory factory = TEMPLATE;
  private int bytesLeft;

  public JsonParser open(byte[] text, int offset, int length) {
    if (bytesLeft <= 0) {
      factory = TEMPLATE.copy();
      bytesLeft = BYTES_PER_FACTORY;
    }
    bytesLeft -= length;
    return factory.createParser(ObjectReadContext.empty(), text, offset, length);
  }
}
