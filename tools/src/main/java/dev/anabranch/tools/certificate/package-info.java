/** Certificates for tests and trials. */
@NullMarked
package dev.anabranch.tools.certificate;

import org.jspecify.annotations.NullMarked;
