package io.relaymem.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** Gives picocli's generator of completion scripts a shorter name and description. */
@Command(
        name = "completion",
        description = {"Prints a completion script for bash and zsh.", "To load it, run: source <(relaymem completion)"
        })
final class CompletionCommand extends AutoComplete.GenerateCompletion {}
