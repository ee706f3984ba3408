package dev.anabranch.server.multisite.replication;

/** Names a stranded log of {@code sourceSite}, of which this site can have no entry yet. */
record TailLogId(String namespaceId, long version, String sourceSite) {}
