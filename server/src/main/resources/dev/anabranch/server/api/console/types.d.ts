// The fields that the console reads, in protobuf's JSON form. A 64-bit integer is a string.

interface Deployment {
  name: string;
  site: string;
  node: string;
  sites: string[];

  versionIncrement: number;
}

/** What a page shows. `parameters` come from the URL fragment. */
interface View {
  deployment: Deployment;
  site: string;
  namespace: string;
  parameters: URLSearchParams;
  /** How many pages of its list the user has loaded. */
  pageCount?: number;
}

interface Page {
  title: string;
  /** Whether the page is rendered again every few seconds. */
  refreshes: boolean;
  render(view: View): Promise<Content[]>;
}

type Content = Node | string;
type Tone = "good" | "warning" | "bad" | "accent" | "muted";

interface FailoverRecord {
  kind: string;
  state: string;
  sourceSite: string;
  targetSite: string;
  targetVersion: string;
  startTime?: string;
  reason: string;
  abortReason: string;
}

interface NamespaceRecord {
  name: string;
  sites: string[];
  activeSite: string;
  failoverVersion: string;
  settings: { automaticFailover: boolean; retention: string };
  pendingFailover?: FailoverRecord;
  failovers: FailoverRecord[];
}

interface PeerLag {
  site: string;
  eventCount: string;
  ageMillis: string;
  reachable: boolean;
}

interface NamespaceStatus {
  namespace: NamespaceRecord;
  role: string;
  drainedSites: string[];
  lease?: { remainingMillis: string; grantCount: number; voterCount: number };
  partitionCount: number;
  unavailablePartitions: number[];
  lags: PeerLag[];
  windows: {
    targetVersion: string;
    openPartitionCount: number;
    startTime?: string;
    strandedEventCount: string;
  }[];
  reconciliation?: {
    rebuildingCount: string;
    pendingInputCount: string;
    lateSignalCount: string;
    droppedInputCount: string;
    quarantinedCount: string;
  };
}

interface NodeProbe {
  name: string;
  answers: boolean;
}

interface SiteReport {
  site: string;
  /** Undefined until the first answer or timeout. */
  status: NamespaceStatus | Error | undefined;
  /** When the status arrived, in epoch milliseconds. */
  statusTime: number;
  nodes: NodeProbe[] | undefined;
  /** Why the site is not known to serve the whole namespace. */
  defect: { label: string; reason: string } | undefined;
  /** Why nothing is known about the site, which may be healthy. */
  unknownReason?: string;
}

interface MemberStatus {
  member: { name: string; peerAddress: string; zone: string; state: string };
  live: boolean;
  replicaCount: number;
  leaderCount: number;
  laggingReplicaCount: number;
}

interface PartitionPlacement {
  index: number;
  leader: string;
  voters: string[];
  learners: string[];
  laggingMembers: string[];
}

interface SiteStatus {
  nodes: MemberStatus[];
  partitions: PartitionPlacement[];
  movingGroupCount: number;
  leaderlessGroupCount: number;
}

interface WorkflowList {
  executions: {
    execution: { workflowId: string; runId: string };
    type: { name: string };
    status: string;
    startTime?: string;
    closeTime?: string;
  }[];
  nextPageToken: string;
}

interface TransitionId {
  failoverVersion: string;
  originSequence: string;
}

interface BranchSection {
  lastId: TransitionId;
  parentId?: TransitionId;
  winning: boolean;
  eventCount: string;
}

interface BranchEvent {
  /** Besides these fields, an event has one whose name ends in `EventAttributes`. */
  event: { eventId: string; eventType: string; eventTime: string };
  runId?: string;
  input?: { originId?: TransitionId; disposition: string };
}

interface RollbackRecord {
  workflowId: string;
  recordTime: string;
  losingTipId: TransitionId;
  winningTipId: TransitionId;
  eventCount: string;
  steps: { activityType: string; outcome: string }[];
  unfinishedSteps: { activityType: string; outcome: string }[];
  inputs: {
    eventType: string;
    signalName: string;
    outcome: string;
    reopenedRun: boolean;
    child?: RolledBackChild;
  }[];
}

interface RolledBackChild {
  workflowId: string;
  steps: { activityType: string; status: string }[];
}

interface ReportGap {
  kind: string;
  site: string;
  failoverVersion: string;
  startTime?: string;
  endTime?: string;
}

interface Payloads {
  payloads: object[];
}

interface StepExecution {
  workflowId: string;
  startId: TransitionId;
  scheduledEventId: string;
  site: string;
  workerIdentity: string;
  startTime: string;
  status: string;
  input?: Payloads;
  result?: Payloads;
  failureMessage: string;
  truncated: boolean;
}

interface RepeatedStep {
  workflowId: string;
  activityType: string;
  outcome: string;
  executionCount: number;
  executions: StepExecution[];
}

interface RepeatedStepList {
  steps: RepeatedStep[];
  nextPageToken: string;
  gaps: ReportGap[];
  deletedWorkflowCount: string;
  lostLocalActivityCount: string;
  unreadWorkflowCount: string;
}

interface HistoryPage {
  history?: { events: BranchEvent["event"][] };
  nextPageToken: string;
}

interface TaskQueueSettings {
  config?: {
    queueRateLimit?: { rateLimit?: { requestsPerSecond: number } };
    fairnessKeysRateLimitDefault?: { rateLimit?: { requestsPerSecond: number } };
    queueConcurrencyLimit?: { concurrencyLimit?: { concurrentTasks: number } };
    fairnessWeightOverrides: Record<string, number>;
  };
  defaultKeyConcurrency?: number;
  concurrencyByKey: Record<string, number>;
}

interface TaskQueueSummary {
  name: string;
  type: string;
  pollerCount: number;
  stats: {
    approximateBacklogCount: string;
    approximateBacklogAge: string;
    tasksAddRate: number;
    tasksDispatchRate: number;
  };
  settings: TaskQueueSettings;
}

interface Failure {
  message: string;
  cause?: Failure;
}

interface PendingActivity {
  activityId: string;
  activityType: { name: string };
  state: string;
  attempt: number;
  maximumAttempts: number;
  nextAttemptScheduleTime?: string;
  lastWorkerIdentity: string;
  lastFailure?: Failure;
}

interface RunDescription {
  workflowExecutionInfo: WorkflowList["executions"][number] & { taskQueue: string };
  workflowExtendedInfo: { pauseInfo?: { identity: string; reason: string; pausedTime: string } };
  pendingActivities: PendingActivity[];
  pendingWorkflowTask?: { state: string; attempt: number };
}

/** The response of each method that the console can call. */
interface Responses {
  ListNamespaces: { namespaces: NamespaceRecord[] };
  DescribeNamespace: NamespaceStatus;
  FailoverNamespace: { namespace: NamespaceRecord };
  ListNodes: SiteStatus;
  ListTaskQueues: { queues: TaskQueueSummary[]; nextStartName: string };
  DescribeWorkflowExecution: RunDescription;
  ListWorkflowExecutions: WorkflowList;
  GetWorkflowExecutionHistory: HistoryPage;
  GetWorkflowExecutionHistoryReverse: HistoryPage;
  DescribeBranches: { sections: BranchSection[]; quarantineReason: string };
  ReadBranch: { events: BranchEvent[]; nextAfterId?: TransitionId };
  ListRollbacks: {
    rollbacks: RollbackRecord[];
    cursor: string;
    hasMore: boolean;
    gaps: ReportGap[];
  };
  ListRepeatedSteps: RepeatedStepList;
}
