/** TLS, credentials, roles and the audit log. {@code docs/security.md} describes the model. */
@NullMarked
package dev.anabranch.server.security;

import org.jspecify.annotations.NullMarked;
