import { callSite, captureFailure, fetchNodeProbes } from "./api.js";
import { createBadge, createElement, createHeading, createNote, createTable } from "./dom.js";
import { formatConstant, formatCount } from "./format.js";

const STATUS_TIMEOUT_MILLIS = 2000;

/** @type {Page} */
export const nodesPage = {
  title: "Nodes",
  refreshes: true,
  async render(view) {
    const title = createElement("h1", {}, `Nodes of site ${view.site}`);
    const { probes, status } = await readNodes(view.site);
    if (status instanceof Error) {
      if (probes.length === 0) {
        throw status;
      }
      return [
        title,
        createTable(
          ["Node", "State"],
          probes.map(({ name, answers }) => [name, createProbeBadge(answers)]),
        ),
        createNote(`Replicas and partitions are unknown: ${status.message}`),
      ];
    }
    const moving = formatCount(status.movingGroupCount, "group");
    return [
      title,
      createTable(
        ["Node", "Zone", "Peer address", "State", "Replicas", "Lagging replicas", "Leaders"],
        status.nodes.map((node) => listNodeCells(node, probes)),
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

/**
 * The site's own list needs a quorum, so it gets a short timeout if a node is silent.
 *
 * @param {string} site
 */
async function readNodes(site) {
  const statusCall = captureFailure(callSite(site, "ListNodes", {}));
  /** @type {Promise<Error>} */
  const timeout = new Promise((resolve) =>
    setTimeout(resolve, STATUS_TIMEOUT_MILLIS, new Error("no quorum of the site has answered.")),
  );
  const probeResult = await captureFailure(fetchNodeProbes(site));
  const probes = probeResult instanceof Error ? [] : probeResult;
  const hasSilentNode = probes.some((probe) => !probe.answers);
  const status = await (hasSilentNode ? Promise.race([statusCall, timeout]) : statusCall);
  return { probes, status };
}

/** @param {boolean} answers */
function createProbeBadge(answers) {
  return answers ? createBadge("live", "good") : createBadge("down or unreachable", "bad");
}

/**
 * @param {MemberStatus} node
 * @param {NodeProbe[]} probes
 */
function listNodeCells({ member, live, replicaCount, laggingReplicaCount, leaderCount }, probes) {
  const answers = probes.find((probe) => probe.name === member.name)?.answers ?? true;
  const liveness = live ? createProbeBadge(answers) : createBadge("down", "bad");
  const state =
    member.state === "MEMBER_STATE_ACTIVE"
      ? liveness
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
