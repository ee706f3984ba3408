package dev.anabranch.engine.state;

/** The input IDs of clients' changes to a schedule (R7). */
public final class ScheduleEditIds {
  private static final String PREFIX = "schedule/";

  private ScheduleEditIds() {}

  public static String forRequest(String requestId) {
    return PREFIX + requestId;
  }

  public static boolean isEditId(String inputId) {
    return inputId.startsWith(PREFIX);
  }
}
