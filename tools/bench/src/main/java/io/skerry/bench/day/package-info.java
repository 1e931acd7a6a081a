/** A whole day's traffic at once: senders, rules and dashboards, while regions move. */
@NullMarked
package io.skerry.bench.day;

import org.jspecify.annotations.NullMarked;
