package io.skerry.api.write;

import io.skerry.control.GatewayLink;
import io.skerry.gateway.WriteResult;
import io.skerry.gateway.limits.LeftOut;
import io.skerry.gateway.limits.Sender;
import io.skerry.ingest.request.DataPoints;
import io.skerry.ingest.request.Parsed;
import io.skerry.runtime.http.HttpExchange;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a write's result into its status. A refusal or doubt outranks bad lines, since the sender
 * must try the good ones again.
 */
record Answer(
    HttpExchange exchange,
    int points,
    int rejected,
    String causes,
    LeftOut leftOut,
    boolean hasUntimedLines,
    DataPoints dataPoints,
    Style style,
    GatewayLink link)
    implements Sender {

  /** An operator may raise a limit, so a sender is never told to stay away for longer. */
  private static final int RETRY_SECONDS_MAX = 30;

  Answer(HttpExchange exchange, Parsed parsed, Style style, GatewayLink link) {
    this(
        exchange,
        parsed.dataPoints().among(parsed.rows().points()),
        parsed.rejected(),
        listCauses(parsed),
        LeftOut.of(parsed.rejected(), parsed.causes()),
        parsed.hasUntimedLines(),
        parsed.dataPoints(),
        style,
        link);
  }

  /** Answers that the request may be sent again. */
  static void refuse(HttpExchange exchange, Style style, String cause) {
    style.failed(exchange, 503, "nothing was stored, try again: " + cause);
  }

  /** The text of a 504. */
  static String inDoubt(boolean hasUntimedLines, String cause) {
    return hasUntimedLines
        ? "the outcome is unknown, and resending may store the lines without a timestamp twice: "
            + cause
        : "the outcome is unknown, and it is safe to resend: " + cause;
  }

  @Override
  public int sender() {
    return exchange.sender();
  }

  @Override
  public String token() {
    return exchange.caller().name();
  }

  @Override
  public String host() {
    return exchange.remoteHost();
  }

  @Override
  public void onOverLimit(String cause, Duration wait) {
    long seconds = Math.min(wait.toSeconds() + 1, RETRY_SECONDS_MAX);
    refuse(exchange.setHeader("retry-after", Long.toString(seconds)), style, cause);
  }

  @Override
  public @Nullable Sender withoutPoints(BitSet places, int total, String cause) {
    if (!new WriteParameters(exchange).acceptsPartial()) {
      style.failed(exchange, 400, "nothing was stored, as accept_partial is false: " + cause);
      return null;
    }
    int count = dataPoints.among(places);
    BitSet kept = (BitSet) places.clone();
    kept.flip(0, total);
    return new Answer(
        exchange,
        dataPoints.among(kept),
        rejected + count,
        causes.isEmpty() ? cause : cause + "; " + causes,
        LeftOut.of(count, List.of(cause)).plus(leftOut),
        hasUntimedLines,
        dataPoints,
        style,
        link);
  }

  @Override
  public void onResult(WriteResult result) {
    switch (result) {
      case WriteResult.Stored _ -> style.stored(exchange, points, rejected, causes);
      case WriteResult.Refused refused -> refuse(exchange, style, link.explain(refused.cause()));
      case WriteResult.InDoubt doubt ->
          style.failed(exchange, 504, inDoubt(hasUntimedLines, link.explain(doubt.cause())));
    }
  }

  @Override
  public @Nullable Runnable prepareStored() {
    // A delay needs the loop's timers.
    return style instanceof Style.Delayed ? null : () -> onResult(new WriteResult.Stored());
  }

  @Override
  public boolean hasLeft() {
    return exchange.clientLeft();
  }

  private static String listCauses(Parsed parsed) {
    if (parsed.rejected() == 0 && parsed.causes().isEmpty()) {
      return parsed.warning();
    }
    int untold = parsed.rejected() - parsed.causes().size();
    String causes =
        String.join("; ", parsed.causes()) + (untold > 0 ? "; and " + untold + " more" : "");
    return causes + (causes.isEmpty() || parsed.warning().isEmpty() ? "" : "; ") + parsed.warning();
  }
}
