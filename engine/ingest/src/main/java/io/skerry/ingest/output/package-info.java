/** Where every parser puts its rows and its rejections, within the limits. */
@NullMarked
package io.skerry.ingest.output;

import org.jspecify.annotations.NullMarked;
