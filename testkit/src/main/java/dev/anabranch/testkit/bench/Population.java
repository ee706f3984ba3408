package dev.anabranch.testkit.bench;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The open workflows that one run leaves for the next.
 *
 * @param taskQueue the workflows' task queue, and the prefix of their IDs
 * @param members in the order of their Zipf ranks
 */
record Population(String taskQueue, List<Member> members) {
  private static final int FORMAT_MARKER = 0x414e5002;

  /** An idle workflow that has received {@code signalCount} signals. */
  record Member(Plan plan, int signalCount) {
    int getStepCount() {
      return plan.sequentialStepCount() + signalCount;
    }
  }

  /** Returns a new, empty population if {@code file} is null or does not exist. */
  static Population readOrCreate(@Nullable Path file) throws IOException {
    if (file == null || !Files.exists(file)) {
      return new Population("bench-" + UUID.randomUUID().toString().substring(0, 8), List.of());
    }
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (Files.size(file) < Integer.BYTES || input.readInt() != FORMAT_MARKER) {
        throw new IOException(file + " is not a population file of this release");
      }
      String taskQueue = input.readUTF();
      List<Member> members = new ArrayList<>();
      for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
        byte[] plan = new byte[Plan.ENCODED_BYTES];
        input.readFully(plan);
        members.add(new Member(Plan.decodeFrom(plan), input.readInt()));
      }
      return new Population(taskQueue, members);
    }
  }

  void writeTo(Path file) throws IOException {
    try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      output.writeInt(FORMAT_MARKER);
      output.writeUTF(taskQueue);
      output.writeInt(members.size());
      for (Member member : members) {
        output.write(member.plan().toBytes());
        output.writeInt(member.signalCount());
      }
    }
  }
}
