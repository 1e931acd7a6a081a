package io.skerry.base.format;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * What brought this stored record: a feature, as in {@code @Since(feature = Feature.FIXED_RANK)},
 * or just its level, as in {@code @Since(4)}, once every cluster has it. Whoever writes one asks
 * first whether the feature is on. A record without it is of level 1.
 *
 * <p>On a component, it says when the record gained that field. The field stays zero or empty until
 * then, so the record's bytes are those of the earlier release.
 *
 * <p>On an enum constant, it says until when the constant is neither sent nor stored.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD})
public @interface Since {
  int value() default 1;

  Feature[] feature() default {};
}
