package io.skerry.series;

import io.skerry.base.format.Since;

/**
 * A {@link Matcher} that is not compiled, so that it can be stored, sent and compared.
 *
 * @param onReplica see {@link Matcher#onReplica}. It is fixed when a request is made, so a delete
 *     means the same in every region, whatever becomes of the replica label
 */
public record Condition(
    Matcher.Type type, String label, String value, @Since(4) boolean onReplica) {
  public Condition(Matcher.Type type, String label, String value) {
    this(type, label, value, false);
  }

  public static Condition of(Matcher matcher) {
    return new Condition(matcher.type(), matcher.name(), matcher.value(), matcher.onReplica());
  }

  public Condition withValue(String other) {
    return new Condition(type, label, other, onReplica);
  }

  public Matcher compile() {
    Matcher matcher = Matcher.accepted(type, label, value);
    return onReplica ? matcher.asOnReplica() : matcher;
  }
}
