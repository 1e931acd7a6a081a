package io.skerry.api.read;

import io.skerry.promql.model.QueryException;

/** Fails a read that may count an HA pair's polls twice, where its answer cannot say so. */
final class RarePolls {
  private static final String PARAMETER = "rare_polls";

  private final Request request;
  private final boolean accepted;

  /** A wrong parameter fails here, before any answer has begun. */
  RarePolls(Request request) {
    this.request = request;
    accepted = request.parameters().choice(PARAMETER, "fail", "accept").equals("accept");
  }

  /** Whether the scans that have ended met any. */
  boolean wereMet() {
    return request.progress().cost().metRarePolls();
  }

  void failUnlessAccepted() {
    if (!accepted) {
      throw QueryException.execution(
          Evaluation.RARE_POLLS + ". To read every such sample, give " + PARAMETER + "=accept");
    }
  }
}
