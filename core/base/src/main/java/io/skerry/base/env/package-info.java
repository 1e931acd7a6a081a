/**
 * All that deciding code may know of the outside. Real sockets and files implement it, and so does
 * the simulator.
 */
@NullMarked
package io.skerry.base.env;

import org.jspecify.annotations.NullMarked;
