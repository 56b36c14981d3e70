package io.cinnabar.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code cinnabar completion}. */
@Command(name = "completion", description = "Prints completion for bash and zsh: source <(cinnabar completion)")
final class CompletionCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Override
    public void run() {
        spec.commandLine().getOut().println(AutoComplete.bash("cinnabar", Main.createCommandLine()));
    }
}
