package io.skerry.query.node;

/** Abandons an attempt at a short scan that has sent nothing. The scan begins again later. */
final class ScanPutOff extends RuntimeException {
  private static final long serialVersionUID = 1;

  enum Reason {
    /** It proved long, and other long scans come first. */
    LONG,
    /** It needs files from the object store. */
    COLD
  }

  final Reason reason;

  ScanPutOff(Reason reason) {
    super(reason.name(), null, false, false);
    this.reason = reason;
  }
}
