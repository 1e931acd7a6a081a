package io.skerry.api.write;

import io.skerry.base.env.Loop;
import io.skerry.ingest.otlp.OtlpEncoding;
import io.skerry.runtime.http.HttpExchange;
import java.time.Duration;
import tools.jackson.databind.json.JsonMapper;

/** How a protocol words the outcome of a write. */
sealed interface Style {
  Style PLAIN = new Plain();
  Style LINES = new Lines();
  Style REMOTE_WRITE_1 = new RemoteWrite1();
  Style REMOTE_WRITE_2 = new RemoteWrite2();

  /** The good points are durable, and {@code rejected} lines, series or points were bad. */
  void stored(HttpExchange exchange, int points, int rejected, String causes);

  /** Nothing was stored or, with status 504, nobody knows. */
  void failed(HttpExchange exchange, int status, String cause);

  record Plain() implements Style {
    /** InfluxDB's clients read {@code error} (version 1), or {@code code} and {@code message}. */
    private record Problem(String error, int stored, String code, String message) {}

    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      if (rejected == 0) {
        exchange.respond(204);
      } else {
        // These opening words tell Telegraf that sending the batch again is pointless.
        respond(exchange, 400, "partial write: " + causes, points);
      }
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      if (status == 504) {
        exchange.fail(status, cause);
      } else {
        respond(exchange, status, cause, 0);
      }
    }

    private static void respond(HttpExchange exchange, int status, String cause, int stored) {
      String code =
          switch (status) {
            case 413 -> "request too large";
            case 415 -> "unsupported media type";
            case 503 -> "unavailable";
            default -> "invalid";
          };
      var problem = new Problem(cause, stored, code, cause);
      exchange.fail(status, cause, JsonMapper.shared().writeValueAsString(problem));
    }
  }

  /**
   * InfluxDB's Java client for 1.x ignores the status. It sends a batch again, good lines and all,
   * unless the error has one of a few phrases.
   */
  record Lines() implements Style {
    private static final String PHRASE = "unable to parse";
    private static final String ENDING = "; " + PHRASE + " or accept these, so do not resend";

    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      PLAIN.stored(exchange, points, rejected, rejected == 0 ? causes : causes + ENDING);
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      boolean mayPass = status >= 500;
      PLAIN.failed(exchange, status, mayPass || cause.startsWith(PHRASE) ? cause : cause + ENDING);
    }
  }

  /**
   * Prometheus 3 reads the headers of 2.0 here too. Without them it takes a partial write for lost,
   * and with them it would count a success's exemplars as failures.
   */
  record RemoteWrite1() implements Style {
    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      (rejected == 0 ? PLAIN : REMOTE_WRITE_2).stored(exchange, points, rejected, causes);
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      PLAIN.failed(exchange, status, cause);
    }
  }

  /** Headers count what was written, in every answer whose outcome is known. */
  record RemoteWrite2() implements Style {
    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      PLAIN.stored(counted(exchange, points), points, rejected, causes);
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      PLAIN.failed(status == 504 ? exchange : counted(exchange, 0), status, cause);
    }

    private static HttpExchange counted(HttpExchange exchange, int samples) {
      return exchange
          .setHeader("X-Prometheus-Remote-Write-Samples-Written", Integer.toString(samples))
          .setHeader("X-Prometheus-Remote-Write-Histograms-Written", "0")
          .setHeader("X-Prometheus-Remote-Write-Exemplars-Written", "0");
    }
  }

  /** Counts each outcome where it is answered, since a write can be refused at any stage. */
  record Counted(Style words, Outcomes outcomes) implements Style {
    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      outcomes.stored.increment();
      words.stored(exchange, points, rejected, causes);
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      if (status == 503) {
        outcomes.refused.increment();
      } else if (status == 504) {
        outcomes.inDoubt.increment();
      }
      words.failed(exchange, status, cause);
    }
  }

  /** Runs a task before it tells that nothing was stored. */
  record Undoing(Style words, Runnable undo) implements Style {
    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      words.stored(exchange, points, rejected, causes);
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      if (status != 504) {
        undo.run();
      }
      words.failed(exchange, status, cause);
    }
  }

  /** Runs a task before it tells of any outcome that is known. */
  record Ending(Style words, Runnable onKnown) implements Style {
    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      onKnown.run();
      words.stored(exchange, points, rejected, causes);
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      new Undoing(words, onKnown).failed(exchange, status, cause);
    }
  }

  /** Tells of success, on the loop, no sooner than at a time of the loop's clock. */
  record Delayed(Style words, Loop loop, long dueNanos) implements Style {
    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      long waitNanos = dueNanos - loop.nowNanos();
      if (waitNanos > 0) {
        loop.after(Duration.ofNanos(waitNanos), () -> stored(exchange, points, rejected, causes));
      } else {
        words.stored(exchange, points, rejected, causes);
      }
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      words.failed(exchange, status, cause);
    }
  }

  record Otlp(OtlpEncoding encoding) implements Style {
    @Override
    public void stored(HttpExchange exchange, int points, int rejected, String causes) {
      // A 200 for a request of which nothing was stored would be easy to miss.
      if (points == 0 && rejected > 0) {
        failed(exchange, 400, causes);
      } else {
        exchange.respond(200, encoding.contentType(), encoding.success(rejected, causes));
      }
    }

    @Override
    public void failed(HttpExchange exchange, int status, String cause) {
      exchange.respond(status, encoding.contentType(), encoding.failure(cause));
    }
  }
}
