package dev.anabranch.cli.admin;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.anabranch.protocol.admin.AdminServiceGrpc.AdminServiceBlockingStub;
import dev.anabranch.protocol.admin.ListReadableNamespacesRequest;
import dev.anabranch.protocol.admin.ListReadableNamespacesResponse;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The {@code --namespace} mixin of the reports, which cover all namespaces without it. */
final class ReportNamespaces {
  @Option(
      names = {"-n", "--namespace"},
      paramLabel = "NAME",
      description = "Only this namespace. Default: all that you may read.")
  private String name = "";

  boolean isSingleNamespace() {
    return !name.isEmpty();
  }

  /**
   * Merges the report of each namespace into {@code merged}, with the namespace in every entry. A
   * namespace that the site does not store becomes an entry of {@code gaps}.
   */
  void mergeReports(
      AdminServiceBlockingStub stub, Message.Builder merged, Function<String, Message> reader) {
    ListReadableNamespacesResponse namespaces =
        isSingleNamespace()
            ? ListReadableNamespacesResponse.newBuilder().addStoredNames(name).build()
            : stub.withDeadlineAfter(AdminOptions.CALL_TIMEOUT)
                .listReadableNamespaces(ListReadableNamespacesRequest.getDefaultInstance());
    for (String namespace : namespaces.getStoredNamesList()) {
      merged.mergeFrom(labelEntries(reader.apply(namespace), namespace));
    }
    for (String namespace : namespaces.getOtherNamesList()) {
      merged.addRepeatedField(
          merged.getDescriptorForType().findFieldByName("gaps"),
          ReportGap.newBuilder()
              .setKind(ReportGapKind.REPORT_GAP_KIND_NAMESPACE_NOT_STORED)
              .setNamespace(namespace)
              .build());
    }
  }

  private static Message labelEntries(Message report, String namespace) {
    Message.Builder labeled = report.toBuilder();
    for (FieldDescriptor field : report.getDescriptorForType().getFields()) {
      int entryCount = field.isRepeated() ? report.getRepeatedFieldCount(field) : 0;
      for (int index = 0; index < entryCount; index++) {
        labeled
            .getRepeatedFieldBuilder(field, index)
            .setField(field.getMessageType().findFieldByName("namespace"), namespace);
      }
    }
    return labeled.build();
  }
}
