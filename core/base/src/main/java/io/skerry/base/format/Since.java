package io.skerry.base.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The format level that brought this stored record. Whoever writes one asks {@link
 * FormatLevel#allows} first. A record without it is of level 1.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Since {
  int value();
}
