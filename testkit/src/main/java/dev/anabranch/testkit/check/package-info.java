/** The black-box checker: fault scenarios under load, judged against each promise. */
@NullMarked
package dev.anabranch.testkit.check;

import org.jspecify.annotations.NullMarked;
