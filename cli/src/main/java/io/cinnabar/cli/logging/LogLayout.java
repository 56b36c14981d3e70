package io.cinnabar.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.HexFormat;
import java.util.Locale;

/** Formats log events so that no text in one can pass for another, and drops warnings and errors that repeat. */
public final class LogLayout extends LayoutBase<ILoggingEvent> {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    /** {@code replicaId} is 0 in a process that is not a replica. */
    private record Selection(LogFormat format, int replicaId) {}

    /** Static, because Logback creates the layout at the first use of a logger, before or after flags are parsed. */
    private static volatile Selection selection = new Selection(LogFormat.TEXT, 0);

    private static final InheritableThreadLocal<Boolean> IS_THREAD_MUTED = new InheritableThreadLocal<>();

    private final RepetitionLimiter limiter = new RepetitionLimiter();

    public static void selectFormat(LogFormat format, int replicaId) {
        selection = new Selection(format, replicaId);
    }

    /** Drops the events of {@code task}, and of the threads that it creates. */
    public static void runMuted(Runnable task) {
        IS_THREAD_MUTED.set(true);
        try {
            task.run();
        } finally {
            IS_THREAD_MUTED.remove();
        }
    }

    @Override
    public String doLayout(ILoggingEvent event) {
        if (IS_THREAD_MUTED.get() != null) {
            return "";
        }
        long suppressedCount = event.getLevel().isGreaterOrEqual(Level.WARN)
                ? limiter.admitEvent(String.valueOf(event.getMessage()), event.getTimeStamp())
                : 0;
        if (suppressedCount == RepetitionLimiter.SUPPRESS) {
            return "";
        }
        Selection current = selection;
        return current.format() == LogFormat.JSON
                ? formatJson(event, current.replicaId(), suppressedCount)
                : formatText(event, current.replicaId(), suppressedCount);
    }

    private static String formatText(ILoggingEvent event, int replicaId, long suppressedCount) {
        StringBuilder line = new StringBuilder(TIME_FORMAT.format(event.getInstant()));
        line.append(' ').append(event.getLevel());
        if (replicaId != 0) {
            line.append(" replica=").append(replicaId);
        }
        String loggerName = event.getLoggerName();
        line.append(" [").append(event.getThreadName()).append("] ");
        line.append(loggerName, loggerName.lastIndexOf('.') + 1, loggerName.length())
                .append(": ");
        appendEscaped(line, String.valueOf(event.getFormattedMessage()), false);
        if (suppressedCount > 0) {
            line.append(" suppressed=").append(suppressedCount);
        }
        ThrowableProxyUtil.asString(event.getThrowableProxy())
                .lines()
                .forEach(traceLine -> appendEscaped(line.append("\n\t"), traceLine.replace("\t", "  "), false));
        return line.append('\n').toString();
    }

    private static String formatJson(ILoggingEvent event, int replicaId, long suppressedCount) {
        StringBuilder line = new StringBuilder("{\"time\":\"")
                .append(TIME_FORMAT.format(event.getInstant()))
                .append('"');
        appendField(line, "level", event.getLevel().toString());
        line.append(",\"replica_id\":").append(replicaId);
        appendField(line, "thread", event.getThreadName());
        appendField(line, "logger", event.getLoggerName());
        appendField(line, "message", String.valueOf(event.getFormattedMessage()));
        if (suppressedCount > 0) {
            line.append(",\"suppressed_count\":").append(suppressedCount);
        }
        if (event.getThrowableProxy() != null) {
            appendField(line, "exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
        }
        return line.append("}\n").toString();
    }

    private static void appendField(StringBuilder line, String name, String value) {
        line.append(",\"").append(name).append("\":\"");
        appendEscaped(line, value, true);
        line.append('"');
    }

    /** Escapes whatever ends a line, controls a terminal or reorders text; for JSON, also all that is not ASCII. */
    private static void appendEscaped(StringBuilder line, String text, boolean isJson) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            int type = Character.getType(character);
            if (character == '\n') {
                line.append("\\n");
            } else if (isJson && (character == '"' || character == '\\')) {
                line.append('\\').append(character);
            } else if ((isJson && character > '~')
                    || type == Character.CONTROL
                    || type == Character.FORMAT
                    || type == Character.LINE_SEPARATOR
                    || type == Character.PARAGRAPH_SEPARATOR) {
                line.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                line.append(character);
            }
        }
    }
}
