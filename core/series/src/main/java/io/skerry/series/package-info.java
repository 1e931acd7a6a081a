/** Labels, matchers and the interface through which queries read one region's stored series. */
@NullMarked
package io.skerry.series;

import org.jspecify.annotations.NullMarked;
