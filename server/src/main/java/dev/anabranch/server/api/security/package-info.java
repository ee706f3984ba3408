/** TLS, credentials, roles and the audit log. {@code docs/security.md} describes the model. */
@NullMarked
package dev.anabranch.server.api.security;

import org.jspecify.annotations.NullMarked;
