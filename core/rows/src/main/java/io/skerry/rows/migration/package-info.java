/** Readers of the row formats that only earlier releases wrote. */
@NullMarked
package io.skerry.rows.migration;

import org.jspecify.annotations.NullMarked;
