/** The rules that judge a check's record. They are pure functions and use no server code. */
@NullMarked
package dev.anabranch.testkit.check.rule;

import org.jspecify.annotations.NullMarked;
