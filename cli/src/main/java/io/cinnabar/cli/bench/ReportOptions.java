package io.cinnabar.cli.bench;

import io.cinnabar.benchmark.report.Report;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** How a report is printed. Progress goes to standard error, so standard output has only the report. */
final class ReportOptions {
    @Option(names = "--json", description = "Print the report as one line of JSON.")
    boolean isJson;

    /** Prints {@code report} and returns the exit status. */
    int print(CommandLine commandLine, Report report) {
        commandLine.getOut().println(isJson ? report.formatJson() : report.formatText());
        return report.isSuccessful() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
