package dev.anabranch.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.engine.update.Updates;
import org.junit.jupiter.api.Test;

class AttemptsAcrossFailoversTest {
  @Test
  void taskThatAFailoverInterruptsDoesNotMakeTheRunRefuseUpdates() {
    TestBranch original = new TestBranch("shipment");
    original.start(_ -> {});
    original.startTask();
    original.failTask();
    original.startTask();
    TestBranch successor = original.fork();

    successor.advanceTime(60_000);
    successor.admitUpdate("amend");

    assertThat(successor.getRun().getWorkflowTask().getAttempt()).isOne();
    assertThat(Updates.hasUpdate(successor.getRun(), "amend")).isTrue();
    successor.startTask();
    successor.completeTask();
  }
}
