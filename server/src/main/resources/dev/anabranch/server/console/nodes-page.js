import { callSite } from "./api.js";
import { createBadge, createElement, createHeading, createNote, createTable } from "./dom.js";
import { formatConstant, formatCount } from "./format.js";

/** @type {Page} */
export const nodesPage = {
  title: "Nodes",
  refreshes: true,
  async render(view) {
    const status = await callSite(view.site, "ListNodes", {});
    const moving = formatCount(status.movingGroupCount, "group");
    return [
      createElement("h1", {}, `Nodes of site ${view.site}`),
      createTable(
        ["Node", "Zone", "Peer address", "State", "Replicas", "Lagging replicas", "Leaders"],
        status.nodes.map(listNodeCells),
      ),
      createHeading("Partitions"),
      createNote(`${moving} moving, ${status.leaderlessGroupCount} without a leader.`),
      createTable(
        ["Partition", "Leader", "Voters", "Joining", "Lagging"],
        status.partitions.map(listPartitionCells),
      ),
    ];
  },
};

/** @param {MemberStatus} node */
function listNodeCells({ member, live, replicaCount, laggingReplicaCount, leaderCount }) {
  const state =
    member.state === "MEMBER_STATE_ACTIVE"
      ? createBadge(live ? "live" : "down", live ? "good" : "bad")
      : createBadge(formatConstant(member.state), "warning");
  const counts = [replicaCount, laggingReplicaCount, leaderCount].map(String);
  return [member.name, member.zone, member.peerAddress, state, ...counts];
}

/** @param {PartitionPlacement} partition */
function listPartitionCells({ index, leader, voters, learners, laggingMembers }) {
  return [
    String(index),
    leader || createBadge("none", "bad"),
    voters.toSorted().join(", "),
    learners.join(", "),
    laggingMembers.length > 0 ? createBadge(laggingMembers.join(", "), "warning") : "",
  ];
}
