package io.skerry.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.skerry.bench.grid.History;
import io.skerry.bench.grid.MeterDay;
import io.skerry.bench.grid.MeterDay.Quantity;
import java.util.Arrays;

/** How meters' days are sent. Each store is loaded in the format that it takes faster. */
public enum HistoryFormat {
  LINE_PROTOCOL("/write?precision=s"),
  JSON_LINES("/api/v1/import");

  private static final int MAX_DAY_BYTES = 160 * MeterDay.MAX_READINGS;
  private static final Quantity[] QUANTITIES = Quantity.values();
  private static final byte[][] FIELDS =
      Arrays.stream(QUANTITIES).map(q -> bytes(q.field() + "=")).toArray(byte[][]::new);

  public final String path;

  HistoryFormat(String path) {
    this.path = path;
  }

  /** Adds a meter's day to a body. */
  public void append(int meter, int site, MeterDay day, Body body) {
    body.reserve(MAX_DAY_BYTES);
    int zone = History.zoneOfSite(site);
    if (this == LINE_PROTOCOL) {
      appendLines(bytes("meter,device=m" + meter + ",site=s" + site + ",zone=z" + zone), day, body);
      return;
    }
    String labels =
        "\",\"device\":\"m" + meter + "\",\"site\":\"s" + site + "\",\"zone\":\"z" + zone;
    for (Quantity quantity : QUANTITIES) {
      body.put(bytes("{\"metric\":{\"__name__\":\"" + quantity.metric() + labels + "\"},"));
      appendArrays(quantity, day, body);
    }
  }

  private static void appendLines(byte[] tags, MeterDay day, Body body) {
    for (int reading = 0; reading < day.count(); reading++) {
      body.put(tags);
      for (int field = 0; field < QUANTITIES.length; field++) {
        body.put(field == 0 ? ' ' : ',');
        body.put(FIELDS[field]);
        body.putDecimal(day.scaled(QUANTITIES[field], reading), QUANTITIES[field].decimals);
      }
      body.put(' ');
      body.putDigits(day.seconds(reading), 1);
      body.put('\n');
    }
  }

  private static void appendArrays(Quantity quantity, MeterDay day, Body body) {
    body.put(bytes("\"values\":"));
    for (int reading = 0; reading < day.count(); reading++) {
      body.put(reading == 0 ? '[' : ',');
      body.putDecimal(day.scaled(quantity, reading), quantity.decimals);
    }
    body.put(bytes("],\"timestamps\":"));
    for (int reading = 0; reading < day.count(); reading++) {
      body.put(reading == 0 ? '[' : ',');
      body.putDigits(day.seconds(reading) * 1000, 1);
    }
    body.put(bytes("]}\n"));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
