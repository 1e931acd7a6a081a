/**
 * The cluster's format level, which says what nodes may store.
 *
 * <p>A release that adds a stored format, or a kind of log command, marks it {@link
 * io.skerry.base.format.Since} the next level and goes on writing the old form. Until an operator
 * finalizes the upgrade, any node can therefore go back to the previous release. Finalizing raises
 * the level once every node can read it, and from then on the previous release refuses to start.
 */
@NullMarked
package io.skerry.base.format;

import org.jspecify.annotations.NullMarked;
