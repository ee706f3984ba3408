<?xml version="1.0" encoding="UTF-8"?>
<!-- Logs go to standard error. ANABRANCH_LOG_LEVEL sets the level of Anabranch's own loggers. -->
<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>

  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSS'Z'", UTC} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>

  <logger name="dev.anabranch" level="${ANABRANCH_LOG_LEVEL:-INFO}"/>
  <!-- The SDK logs every retried call, and the tools cause such calls deliberately. -->
  <logger name="io.temporal" level="${ANABRANCH_SDK_LOG_LEVEL:-OFF}"/>

  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
