/** Payment traffic whose workers are processes that log each charge, and can be killed. */
@NullMarked
package dev.anabranch.testkit.check.payment;

import org.jspecify.annotations.NullMarked;
