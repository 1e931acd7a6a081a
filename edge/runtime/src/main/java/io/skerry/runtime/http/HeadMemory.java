package io.skerry.runtime.http;

/**
 * The heap that a connection keeps for requests' heads and parameters, from their first byte until
 * the answer. An ordinary head counts as part of its connection, whose number is limited.
 */
final class HeadMemory extends BodyShare {
  static final String NO_ROOM =
      "too many requests with long URLs, headers or forms are open at once";

  /** Roughly what the objects of a header take. */
  static final int HEADER_BYTES = 128;

  /** Those of a parameter, with its list of values. */
  private static final int PARAMETER_BYTES = 224;

  private static final int ORDINARY_BYTES = 6 << 10;

  private volatile long advancedNanos;
  private int decoderBytes;
  private int requestBytes;

  /** Runs {@code onEvicted}, which closes the connection, on any thread. */
  HeadMemory(BodyBudget budget, Runnable onEvicted) {
    super(budget, onEvicted);
  }

  /** Says whether there is room for what the decoder holds now. */
  boolean setDecoderBytes(int bytes) {
    decoderBytes = bytes;
    return charge();
  }

  /** Takes over a whole head from the decoder, or throws the refusal. */
  void addHead(RequestHead head, int bytesLeftInDecoder) {
    decoderBytes = bytesLeftInDecoder;
    requestBytes = head.uri.length() + HEADER_BYTES * head.headers() + head.bytes();
    addParameters(head.uri);
  }

  /** Makes room for parameters that are about to be decoded, or throws the refusal. */
  void addParameters(String encoded) {
    int count = 1;
    for (int at = 0;
        count < SentParameters.COUNT_MAX && (at = encoded.indexOf('&', at) + 1) > 0; ) {
      count++;
    }
    requestBytes += encoded.length() + count * PARAMETER_BYTES;
    if (!charge()) {
      throw new HttpException(503, NO_ROOM);
    }
  }

  void endRequest() {
    requestBytes = 0;
    if (heldBytes() > 0) {
      var _ = charge();
    }
    var _ = setInUse(false);
  }

  private int wantedBytes() {
    return Math.max(0, decoderBytes + requestBytes - ORDINARY_BYTES);
  }

  private boolean charge() {
    int more = wantedBytes() - heldBytes();
    if (more < 0) {
      shrinkTo(wantedBytes());
    } else if (more > 0) {
      advancedNanos = System.nanoTime();
      return budget.reserve(this, more);
    }
    return true;
  }

  /** That is unknown, so the larger of two heads is evicted first. */
  @Override
  int missingBytes() {
    return heldBytes();
  }

  @Override
  long advancedNanos() {
    return advancedNanos;
  }
}
