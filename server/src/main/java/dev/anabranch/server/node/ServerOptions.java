package dev.anabranch.server.node;

/**
 * The command-line switches of a server.
 *
 * @param restored whether the data directory comes from a backup
 * @param insecure whether to listen beyond loopback without TLS and authentication
 */
public record ServerOptions(boolean restored, boolean insecure) {}
