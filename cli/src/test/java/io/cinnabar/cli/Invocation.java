package io.cinnabar.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The result of running the command line in this process. */
public record Invocation(int exitCode, String out, String err) {
    private static final JsonMapper MAPPER = new JsonMapper();

    public static Invocation run(String... arguments) {
        return run(Main.createCommandLine(arguments), arguments);
    }

    static Invocation run(CommandLine commandLine, String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = commandLine
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(arguments);
        return new Invocation(exitCode, out.toString(), err.toString());
    }

    public Invocation assertExitCode(int expected) {
        assertThat(exitCode).as(out + err).isEqualTo(expected);
        return this;
    }

    /** Returns the value at a JSON pointer in the output. */
    public JsonNode getNode(String pointer) {
        return MAPPER.readTree(out).requiredAt(pointer);
    }

    public String getText(String pointer) {
        return getNode(pointer).asString();
    }
}
