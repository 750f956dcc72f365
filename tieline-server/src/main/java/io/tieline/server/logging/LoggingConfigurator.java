package io.tieline.server.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import org.slf4j.LoggerFactory;

/**
 * Logs to standard error, without the start-up cost of parsing XML. {@code TIELINE_LOG_LEVEL} sets
 * Tieline's level, and {@code -Dlogback.configurationFile} replaces all of this.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setLayout(
        new LayoutBase<>() {
          @Override
          public String doLayout(ILoggingEvent event) {
            String line =
                TIME_FORMAT.format(Instant.ofEpochMilli(event.getTimeStamp()))
                    + " "
                    + event.getLevel()
                    + " "
                    + event.getFormattedMessage()
                    + "\n";
            return event.getThrowableProxy() == null
                ? line
                : line + ThrowableProxyUtil.asString(event.getThrowableProxy());
          }
        });
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(appender);
    root.setLevel(Level.WARN);
    // It logs an error for each failed attempt; the MQTT source logs each cause once.
    loggerContext.getLogger("io.vertx.mqtt").setLevel(Level.OFF);
    setLevel(loggerContext, Level.WARN);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /** Makes INFO the default level, as a node has it. */
  public static void enableNodeLogging() {
    if (System.getProperty("logback.configurationFile") == null
        && LoggerFactory.getILoggerFactory() instanceof LoggerContext loggerContext) {
      setLevel(loggerContext, Level.INFO);
    }
  }

  private static void setLevel(LoggerContext loggerContext, Level defaultLevel) {
    loggerContext
        .getLogger("io.tieline")
        .setLevel(Level.toLevel(System.getenv("TIELINE_LOG_LEVEL"), defaultLevel));
  }
}
