/** The index of which files hold each series, and when. It is coded as a series file. */
@NullMarked
package io.skerry.lsm.volume;

import org.jspecify.annotations.NullMarked;
