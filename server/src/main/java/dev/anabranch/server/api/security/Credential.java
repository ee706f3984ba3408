package dev.anabranch.server.api.security;

import java.time.Instant;

/** A verified API key or token. */
record Credential(Principal principal, Instant expiryTime) {}
