/** Certificates for tests and trials. */
@NullMarked
package dev.anabranch.testkit.certificate;

import org.jspecify.annotations.NullMarked;
