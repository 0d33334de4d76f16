package dev.shunter.server.monitoring;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.encoder.Encoder;
import ch.qos.logback.core.spi.ContextAwareBase;
import dev.shunter.configuration.ServerConfiguration.Log;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Sends all logs to standard error. Until a node applies its settings, only warnings appear. */
public final class Logging extends ContextAwareBase implements Configurator {
  /** Key-value pairs carry clients' text, in which a control character could forge a line. */
  private static final String TEXT_PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0} %message"
          + " %replace(%kvp){'\\p{Cntrl}','?'}%n";

  private static final int QUEUE_LENGTH = 10_000;

  /** Passes log events to the thread that writes them. */
  public interface LogQueue extends AutoCloseable {
    /** Waits until the queued events are written. Later events are written by their callers. */
    @Override
    void close();
  }

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    context.getLogger("org.apache.ratis").setLevel(Level.ERROR);
    context.getLogger("io.delta").setLevel(Level.ERROR);
    installAppender(context, createConsoleAppender(context, Log.Format.TEXT));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Applies the {@code log} section. Until the result is closed, a blocked standard error blocks no
   * caller: the queue drops events below WARN once it is 80% full, and all events once it is full.
   */
  public static LogQueue applySettings(Log settings) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.getLogger("dev.shunter").setLevel(Level.toLevel(settings.level().name()));
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(context);
    queue.setName("log");
    queue.setQueueSize(QUEUE_LENGTH);
    queue.setNeverBlock(true);
    // 0 disables the timeout of stop().
    queue.setMaxFlushTime(0);
    queue.addAppender(createConsoleAppender(context, settings.format()));
    queue.start();
    installAppender(context, queue);
    return () -> installAppender(context, createConsoleAppender(context, settings.format()));
  }

  private static Encoder<ILoggingEvent> createEncoder(Log.Format format) {
    if (format == Log.Format.TEXT) {
      PatternLayoutEncoder encoder = new PatternLayoutEncoder();
      encoder.setPattern(TEXT_PATTERN);
      return encoder;
    }
    JsonEncoder encoder = new JsonEncoder();
    encoder.setWithFormattedMessage(true);
    encoder.setWithMessage(false);
    encoder.setWithArguments(false);
    encoder.setWithContext(false);
    encoder.setWithMDC(false);
    encoder.setWithNanoseconds(false);
    encoder.setWithSequenceNumber(false);
    return encoder;
  }

  private static Appender<ILoggingEvent> createConsoleAppender(
      LoggerContext context, Log.Format format) {
    Encoder<ILoggingEvent> encoder = createEncoder(format);
    encoder.setContext(context);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(context);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    return appender;
  }

  private static void installAppender(LoggerContext context, Appender<ILoggingEvent> appender) {
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(appender);
  }
}
