package io.skerry.series;

/** A {@link Matcher} that is not compiled, so that it can be stored, sent and compared. */
public record Condition(Matcher.Type type, String label, String value) {
  public static Condition of(Matcher matcher) {
    return new Condition(matcher.type(), matcher.name(), matcher.value());
  }

  public Matcher compile() {
    return Matcher.accepted(type, label, value);
  }
}
