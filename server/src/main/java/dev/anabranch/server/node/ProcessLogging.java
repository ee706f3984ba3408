package dev.anabranch.server.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import dev.anabranch.server.api.security.AuditLog;
import dev.anabranch.server.config.NodeConfig;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Sends a server's logs to standard error, as text or as one JSON object per line. */
final class ProcessLogging {
  private static final String TEXT_PATTERN =
      "%d{\"yyyy-MM-dd'T'HH:mm:ss.SSS'Z'\", UTC} %-5level [%thread] %logger{0}: %msg %kvp%nopex";

  private ProcessLogging() {}

  static void configureLogging(NodeConfig config) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    context.setName(config.getNodeId().toString());
    Encoder<ILoggingEvent> encoder =
        switch (config.log().format()) {
          case TEXT -> createTextEncoder(context);
          case JSON -> createJsonEncoder();
        };
    encoder.setContext(context);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.addFilter(new WarmUpFilter());
    appender.start();
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    // Libraries stay at WARN, because their debug output can contain payloads and credentials.
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    context.getLogger("dev.anabranch").setLevel(Level.valueOf(config.log().level().name()));
    context.getLogger(AuditLog.LOGGER_NAME).setLevel(Level.INFO);
    // grpc-java uses java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
  }

  private static Encoder<ILoggingEvent> createTextEncoder(LoggerContext context) {
    PatternLayout layout = new EscapingLayout();
    layout.setContext(context);
    layout.setPattern(TEXT_PATTERN);
    layout.start();
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setLayout(layout);
    return encoder;
  }

  private static Encoder<ILoggingEvent> createJsonEncoder() {
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithSequenceNumber(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithMDC(false);
    return encoder;
  }

  /** Keeps a record on one line and indents its stack trace, so that no text can forge a record. */
  private static final class EscapingLayout extends PatternLayout {
    private static final Pattern CONTROL_CHARACTER =
        Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}&&[^\\t]]");

    @Override
    public String doLayout(ILoggingEvent event) {
      StringBuilder text = new StringBuilder(escapeText(super.doLayout(event))).append('\n');
      ThrowableProxyUtil.asString(event.getThrowableProxy())
          .lines()
          .forEach(line -> text.append('\t').append(escapeText(line)).append('\n'));
      return text.toString();
    }

    private static String escapeText(String text) {
      return CONTROL_CHARACTER
          .matcher(text)
          .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
    }
  }

  private static final class WarmUpFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
      return StandbyWarmUp.isSyntheticEvent(event.getThreadName(), event.getLoggerName())
          ? FilterReply.DENY
          : FilterReply.NEUTRAL;
    }
  }
}
