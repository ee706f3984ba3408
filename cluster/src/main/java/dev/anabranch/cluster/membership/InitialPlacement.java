package dev.anabranch.cluster.membership;

import dev.anabranch.protocol.membership.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

final class InitialPlacement {
  static List<List<String>> planGroups(List<Member> members, int partitionCount, int replicaCount, int setCount) {
    List<Member> sorted = members.stream().sorted(Comparator.comparing(Member::getZone).thenComparing(Member::getName)).toList();
    List<List<String>> groups = new ArrayList<>();
    List<List<String>> orders = new ArrayList<>();
    for (int set = 0; set < setCount; set++) {
      Map<String, List<String>> runs = new LinkedHashMap<>();
      for (int index = 0; index < sorted.size(); index++) {
        runs.computeIfAbsent(index * replicaCount / sorted.size() + " " + sorted.get(index).getZone(), _ -> new ArrayList<>()).add(sorted.get(index).getName());
      }
      List<String> order = new ArrayList<>();
      int runIndex = 0;
      for (List<String> run : runs.values()) {
        Collections.rotate(run, set * runIndex++);
        order.addAll(run);
      }
      orders.add(order);
    }
    for (int index = 0; index < partitionCount; index++) {
      int columnCount = Math.ceilDiv(partitionCount - index % setCount, setCount);
      int column = index / setCount;
      List<String> nodes = new ArrayList<>();
      for (int row = 0; row < replicaCount; row++) {
        nodes.add(orders.get(index % setCount).get((row * columnCount + column) * sorted.size() / (columnCount * replicaCount)));
      }
      Collections.rotate(nodes, column);
      groups.add(nodes);
    }
    return groups;
  }
}
