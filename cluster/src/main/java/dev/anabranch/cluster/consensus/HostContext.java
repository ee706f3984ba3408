package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.witness.DiskWitness;
import dev.anabranch.cluster.pages.PageStore;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.cluster.wal.WriteAheadLog;

/** What all replicas of a node share. Any loop can use it. */
record HostContext(
    NodeRuntime runtime,
    WriteAheadLog writeAheadLog,
    KeyValueStore store,
    PageStore pageStore,
    Transport transport,
    StoreFlusher storeFlusher,
    TransferPacer transferPacer,
    CommitLatencyMonitor commitLatency,
    CommitTimers commitTimers,
    DiskWitness witness,
    FoundingFilter foundingFilter,
    ConsensusOptions options) {}
