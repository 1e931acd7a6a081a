package io.skerry.base.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The format level that brought this stored record. Whoever writes one asks {@code
 * FormatLevel.allows} first. A record without it is of level 1.
 *
 * <p>On a component, it is the level at which the record gained that field. The field stays zero or
 * empty below that level, so the record's bytes are then those of the earlier release.
 *
 * <p>On an enum constant, it is the level below which the constant is neither sent nor stored.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
  int value();
}
