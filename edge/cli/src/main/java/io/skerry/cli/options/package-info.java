/** Settings that several commands share, and where their values come from. */
@NullMarked
package io.skerry.cli.options;

import org.jspecify.annotations.NullMarked;
