package dev.anabranch.server.partition;

/** What the workflows of a partition need from its replication. */
public record ReplicationServices(
    WriteLease lease, Confirmations confirmations, LagWindows lagWindows) {}
