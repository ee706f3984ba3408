package dev.anabranch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.replication.PeerLag;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

final class NamespacePrinterTest {
  @Test
  void marksTotalsThatOmitAnUnavailablePartition() {
    var response =
        DescribeNamespaceResponse.newBuilder()
            .setPartitionCount(4)
            .addUnavailablePartitions(2)
            .addLags(PeerLag.newBuilder().setSite("west").setEventCount(7))
            .build();
    StringWriter output = new StringWriter();

    NamespacePrinter.printDescription(response, new PrintWriter(output));

    assertThat(output.toString())
        .containsPattern("west +at least 7 +at least ")
        .containsPattern("Reconciliation +unknown");
  }
}
