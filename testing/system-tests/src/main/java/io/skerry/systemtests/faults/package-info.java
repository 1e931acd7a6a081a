/** The fault suite: breaks a real cluster in every way it must survive, under load. */
@NullMarked
package io.skerry.systemtests.faults;

import org.jspecify.annotations.NullMarked;
