/** What every module needs. */
@NullMarked
package io.skerry.base;

import org.jspecify.annotations.NullMarked;
