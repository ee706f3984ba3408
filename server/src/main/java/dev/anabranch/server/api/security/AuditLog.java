package dev.anabranch.server.api.security;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records who made which administrative call, and refused calls. It never records payloads. */
public final class AuditLog {
  /** The logger of the records, which the configured log level does not affect. */
  public static final String LOGGER_NAME = "dev.anabranch.audit";

  private static final Logger LOG = LoggerFactory.getLogger(LOGGER_NAME);
  private static final int REFUSAL_RECORDS_PER_SECOND = 20;
  private static final int MAX_VALUE_LENGTH = 256;
  private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\"]");

  /** An archive URL with a credential is refused only after its record is written. */
  private static final Pattern URL_USER = Pattern.compile("://[^@ :]{0,256}:[^@ ]{0,256}@");

  private final RateLimiter refusalLimiter = RateLimiter.create(REFUSAL_RECORDS_PER_SECOND);

  AuditLog() {}

  /** Records the request's single-valued fields and site lists, which name its target. */
  void recordAdmission(Principal principal, String method, Message request) {
    String arguments = listArguments(request).collect(Collectors.joining(" "));
    LOG.atInfo()
        .addKeyValue("principal", sanitizeValue(principal.name()))
        .addKeyValue("method", method)
        .addKeyValue("arguments", sanitizeValue(URL_USER.matcher(arguments).replaceAll("://")))
        .log("Administrative call admitted");
  }

  void recordRefusal(String method, ApiException refusal) {
    if (refusalLimiter.tryAcquire()) {
      LOG.atWarn()
          .addKeyValue("method", sanitizeValue(method))
          .addKeyValue("reason", sanitizeValue(refusal.getStatus().getMessage()))
          .log("Call refused");
    }
  }

  private static Stream<String> listArguments(Message request) {
    return request.getAllFields().entrySet().stream()
        .flatMap(
            field ->
                switch (field.getValue()) {
                  // These name the archive URL and the task queue.
                  case SettingsUpdate settings -> listArguments(settings);
                  case UpdateTaskQueueConfigRequest update -> listArguments(update);
                  case Object value when isRecorded(field.getKey()) ->
                      Stream.of(field.getKey().getName() + "=" + value);
                  default -> Stream.empty();
                });
  }

  private static boolean isRecorded(FieldDescriptor field) {
    return (!field.isRepeated() || field.getName().endsWith("sites"))
        && field.getJavaType() != FieldDescriptor.JavaType.MESSAGE
        && field.getJavaType() != FieldDescriptor.JavaType.BYTE_STRING
        && !field.getName().contains("token");
  }

  /** A caller must not be able to forge a log line. */
  private static String sanitizeValue(String value) {
    return UNSAFE_CHARACTER.matcher(Ascii.truncate(value, MAX_VALUE_LENGTH, "...")).replaceAll("?");
  }
}
