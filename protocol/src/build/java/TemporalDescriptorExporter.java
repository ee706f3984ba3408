import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.rpc.Status;
import io.temporal.api.errordetails.v1.NotFoundFailure;
import io.temporal.api.operatorservice.v1.ListClustersRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Writes the descriptors in the Temporal jar to {@code arguments[0]}, as input for protoc. */
final class TemporalDescriptorExporter {
  private TemporalDescriptorExporter() {}

  public static void main(String[] arguments) throws IOException {
    Map<String, FileDescriptorProto> filesByName = new LinkedHashMap<>();
    collectFiles(StartWorkflowExecutionRequest.getDescriptor().getFile(), filesByName);
    collectFiles(ListClustersRequest.getDescriptor().getFile(), filesByName);
    collectFiles(NotFoundFailure.getDescriptor().getFile(), filesByName);
    collectFiles(Status.getDescriptor().getFile(), filesByName);

    Path outputFile = Path.of(arguments[0]);
    Files.createDirectories(outputFile.getParent());
    Files.write(
        outputFile,
        FileDescriptorSet.newBuilder().addAllFile(filesByName.values()).build().toByteArray());
  }

  private static void collectFiles(
      FileDescriptor file, Map<String, FileDescriptorProto> filesByName) {
    for (FileDescriptor dependency : file.getDependencies()) {
      collectFiles(dependency, filesByName);
    }
    filesByName.computeIfAbsent(file.getName(), name -> file.toProto());
  }
}
