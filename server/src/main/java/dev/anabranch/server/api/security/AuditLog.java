package dev.anabranch.server.api.security;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.anabranch.protocol.ApiException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

  private final RateLimiter refusalLimiter = RateLimiter.create(REFUSAL_RECORDS_PER_SECOND);

  AuditLog() {}

  /** Records the request's single-valued top-level fields and site lists, which name its target. */
  void recordAdmission(Principal principal, String method, Message request) {
    String arguments =
        request.getAllFields().entrySet().stream()
            .filter(field -> isRecorded(field.getKey()))
            .map(field -> field.getKey().getName() + "=" + field.getValue())
            .collect(Collectors.joining(" "));
    LOG.atInfo()
        .addKeyValue("principal", sanitizeValue(principal.name()))
        .addKeyValue("method", method)
        .addKeyValue("arguments", sanitizeValue(arguments))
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
