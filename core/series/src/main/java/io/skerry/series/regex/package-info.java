/** Users' regular expressions. All of them are parsed, bounded and matched here. */
@NullMarked
package io.skerry.series.regex;

import org.jspecify.annotations.NullMarked;
